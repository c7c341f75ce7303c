// The consumer drains the pipe after it has checked the queue, and so discards a new wakeup.
// outcomes: pass deadlock
// minimum_preemptions: 1
#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include "test_threads.h"

static int descriptors[2];
static atomic_bool has_task;

static void consume_task(void) {
  char byte;
  while (!has_task) {
#ifndef FIXED
    (void)!read(descriptors[0], &byte, 1);
#endif
    poll(&(struct pollfd){descriptors[0], POLLIN}, 1, -1);
  }
}

static void submit_task(void) {
  has_task = true;
  assert(write(descriptors[1], "x", 1) == 1);
}

int main(void) {
  assert(pipe2(descriptors, O_NONBLOCK) == 0);
  RUN_THREADS(consume_task, submit_task);
}
