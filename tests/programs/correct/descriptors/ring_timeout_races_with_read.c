// A read with a linked timeout gets the byte, or is cancelled and leaves it in the pipe.
// bound: 1
// flags: -luring
// results: 1 125
#include <assert.h>
#include <liburing.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

#include "test_result.h"

int ends[2];

void* write_byte(void* argument) {
  assert(write(ends[1], "x", 1) == 1);
  return argument;
}

int main(void) {
  struct io_uring ring;
  assert(pipe2(ends, O_NONBLOCK) == 0 && io_uring_queue_init(2, &ring, 0) == 0);
  char byte;
  struct io_uring_sqe* entry = io_uring_get_sqe(&ring);
  io_uring_prep_read(entry, ends[0], &byte, 1, 0);
  entry->flags |= IOSQE_IO_LINK;
  entry->user_data = 1;
  struct __kernel_timespec timeout = {0, 10000000};
  io_uring_prep_link_timeout(io_uring_get_sqe(&ring), &timeout, 0);
  assert(io_uring_submit(&ring) == 2);
  pthread_t writer;
  pthread_create(&writer, NULL, write_byte, NULL);
  int results[2];
  for (int count = 0; count < 2; ++count) {
    struct io_uring_cqe* completion;
    assert(io_uring_wait_cqe(&ring, &completion) == 0);
    results[completion->user_data] = completion->res;
    io_uring_cqe_seen(&ring, completion);
  }
  pthread_join(writer, NULL);
  assert((results[1] == -ECANCELED) == (results[0] == -ETIME));
  assert((results[1] == -ECANCELED) == (read(ends[0], &byte, 1) == 1));
  return report_result(abs(results[1]));
}
