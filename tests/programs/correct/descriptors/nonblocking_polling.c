// Loops that poll a descriptor or a path end, and a blocked read can be cancelled.
// bound: 1
#include <fcntl.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "test_threads.h"

static int counter;

static void poll_for_results(void) {
  eventfd_t value;
  while (eventfd_read(counter, &value) != 0) {
  }
  while (access("result", F_OK) != 0) sched_yield();
}

static void publish_results(void) {
  eventfd_write(counter, 1);
  creat("result", 0600);
}

static void read_forever(void) {
  eventfd_t value;
  eventfd_read(eventfd(0, 0), &value);
  abort();
}

int main(void) {
  counter = eventfd(0, EFD_NONBLOCK);
  RUN_THREADS(poll_for_results, publish_results);
  const pthread_t reader = start_thread(read_forever);
  pthread_cancel(reader);
  join_thread(reader);
}
