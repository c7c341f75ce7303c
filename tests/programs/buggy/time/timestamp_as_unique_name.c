// Two threads can read the same microsecond.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_deadline.h"
#include "test_threads.h"

static atomic_long last_name;

static void choose_name(void) {
  const long name = read_time_us();
  assert(atomic_exchange(&last_name, name) != name);  // finding
}

int main(void) { RUN_THREADS(choose_name, choose_name); }
