// The buffer of an io_uring write belongs to the kernel until the completion.
// bound: 0
// flags: -luring
// outcomes: data_race
#include <liburing.h>

char record[8] = "first";

int main(void) {
  struct io_uring ring;
  io_uring_queue_init(2, &ring, 0);
  const int descriptor = open("log", O_CREAT | O_RDWR, 0600);
  io_uring_prep_write(io_uring_get_sqe(&ring), descriptor, record, sizeof record, 0);
  io_uring_submit(&ring);
  record[0] = 0;  // finding
  struct io_uring_cqe* completion;
  io_uring_wait_cqe(&ring, &completion);
}
