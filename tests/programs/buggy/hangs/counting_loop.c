// A loop that never repeats a state ends at the access limit.
// bound: 0
// settings: max_step_accesses = 1000000
// outcomes: pass hang
#include "test_threads.h"

static atomic_long limit = -1;
volatile long counter;

static void set_limit(void) { limit = 3; }

static void count_to_limit(void) {
  const long final_value = limit;
  while (counter != final_value) ++counter;  // finding
}

int main(void) { RUN_THREADS(set_limit, count_to_limit); }
