// Threads synchronize through an eventfd.
#include <sys/eventfd.h>

#include "test_threads.h"

static int descriptor;

static void wait_for_event(void) {
  eventfd_t value;
  assert(eventfd_read(descriptor, &value) == 0);
}

static void post_event(void) { assert(eventfd_write(descriptor, 1) == 0); }

int main(void) {
  descriptor = eventfd(0, 0);
  RUN_THREADS(wait_for_event, post_event);
}
