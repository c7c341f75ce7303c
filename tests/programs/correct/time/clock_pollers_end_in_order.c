// Two loops that poll the clock end in the order of their deadlines, unless one stalls the other.
// bound: 1
// outcomes: pass timing_assumption
#include <time.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void poll_flag(int duration_seconds) {
  for (const time_t start = time(NULL); !is_ready && time(NULL) < start + duration_seconds;) {
  }
}

static void set_ready(void) {
  poll_flag(9);
  is_ready = true;
}

int main(void) {
  start_thread(set_ready);
  poll_flag(12);
  assert(is_ready);
}
