// A sleep may end ahead of an earlier deadline.
// outcomes: pass assertion
// minimum_preemptions: 1
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) {
  usleep(10000);
  is_ready = true;
}

int main(void) {
  start_thread(set_ready);
  usleep(500000);
  assert(is_ready);  // finding
}
