// Each way to find a completion, in liburing's header or its shared library, happens after the
// read, which a second thread ends.
// flags: -luring
// bound: 1
// settings: max_switches = 2
#include <assert.h>
#include <liburing.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

enum { kMethodCount = 4 };

struct io_uring ring;
int ends[2];

void* write_byte(void* argument) {
  assert(write(ends[1], "x", 1) == 1);
  return argument;
}

struct io_uring_cqe* find_completion(int method) {
  struct io_uring_cqe* completion = NULL;
  if (method == 0) {
    assert(io_uring_wait_cqes(&ring, &completion, 1, NULL, NULL) == 0);
  } else if (method == 1) {
    while (io_uring_peek_batch_cqe(&ring, &completion, 1) == 0) continue;
  } else if (method == 2) {
    while (io_uring_peek_cqe(&ring, &completion) != 0) continue;
  } else {
    assert(poll(&(struct pollfd){ring.ring_fd, POLLIN}, 1, -1) == 1);
    assert(io_uring_peek_cqe(&ring, &completion) == 0);
  }
  return completion;
}

int main(void) {
  assert(pipe(ends) == 0 && io_uring_queue_init(2, &ring, 0) == 0);
  for (int method = 0; method < kMethodCount; ++method) {
    char byte = 0;
    io_uring_prep_read(io_uring_get_sqe(&ring), ends[0], &byte, 1, 0);
    assert(io_uring_submit(&ring) == 1);
    pthread_t writer;
    pthread_create(&writer, NULL, write_byte, NULL);
    struct io_uring_cqe* completion = find_completion(method);
    assert(completion->res == 1 && byte == 'x');
    io_uring_cqe_seen(&ring, completion);
    pthread_join(writer, NULL);
  }
  io_uring_queue_exit(&ring);
}
