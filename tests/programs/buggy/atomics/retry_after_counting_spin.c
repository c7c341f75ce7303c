// An unbounded counting spin does not turn a later bounded loop into a spin.
// bound: 0
// outcomes: assertion
#include "test_threads.h"

static atomic_bool is_started, is_ready;
long iteration_count;

static void set_started(void) { is_started = true; }

static void set_ready(void) { is_ready = true; }

int main(void) {
  start_thread(set_started);
  while (!is_started) ++iteration_count;
  start_thread(set_ready);
  int attempt = 0;
  while (attempt < 1000 && !is_ready) ++attempt;
  assert(attempt < 1000);  // finding
}
