// A bounded loop that yields runs to its end at the cost of one deviation.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <sched.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

int main(void) {
  start_thread(set_ready);
  for (int attempt = 0; attempt < 1000 && !is_ready; ++attempt) sched_yield();
  assert(is_ready);  // finding
}
