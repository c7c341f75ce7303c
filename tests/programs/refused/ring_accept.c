// flags: -luring
// cause: the io_uring operation 13
#include <liburing.h>

int main(void) {
  struct io_uring ring;
  io_uring_queue_init(2, &ring, 0);
  io_uring_prep_accept(io_uring_get_sqe(&ring), 0, NULL, NULL, 0);
  io_uring_submit(&ring);
}
