// A segment that ends at rdtsc also runs natively, for the stacks of a race.
// bound: 0
// outcomes: data_race
#include "test_threads.h"

volatile long sample_count;

static void take_sample(void) {
  ++sample_count;  // finding
  __builtin_ia32_rdtsc();
}

int main(void) { RUN_THREADS(take_sample, take_sample); }
