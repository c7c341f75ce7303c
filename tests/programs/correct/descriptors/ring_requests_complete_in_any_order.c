// The sync is linked to the first write, and the second write is independent of both.
// The result has the first two completions.
// bound: 1
// flags: -luring
// results: 12 13 31
#include <assert.h>
#include <liburing.h>

#include "test_result.h"

int main(void) {
  struct io_uring ring;
  io_uring_queue_init(4, &ring, 0);
  const int descriptor = open("log", O_CREAT | O_RDWR, 0600);
  struct io_uring_sqe* entries[3];
  io_uring_prep_write(entries[0] = io_uring_get_sqe(&ring), descriptor, "a", 1, 0);
  io_uring_prep_fsync(entries[1] = io_uring_get_sqe(&ring), descriptor, 0);
  io_uring_prep_write(entries[2] = io_uring_get_sqe(&ring), descriptor, "b", 1, 1);
  entries[0]->flags |= IOSQE_IO_LINK;
  for (int index = 0; index < 3; ++index) entries[index]->user_data = index + 1;
  assert(io_uring_submit(&ring) == 3);
  int order = 0;
  for (struct io_uring_cqe* completion; order < 10; io_uring_cqe_seen(&ring, completion)) {
    assert(io_uring_wait_cqe(&ring, &completion) == 0 && completion->res >= 0);
    order = 10 * order + completion->user_data;
  }
  return report_result(order);
}
