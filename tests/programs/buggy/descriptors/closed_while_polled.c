// Nothing orders a poll with the close of its descriptor.
// outcomes: data_race
// bound: 1
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "test_threads.h"

static int counter;

static void poll_counter(void) {
  assert(poll(&(struct pollfd){counter, POLLIN}, 1, 0) >= 0);  // finding
}

static void close_counter(void) { assert(close(counter) == 0); }  // finding

int main(void) {
  counter = eventfd(0, 0);
  RUN_THREADS(poll_counter, close_counter);
}
