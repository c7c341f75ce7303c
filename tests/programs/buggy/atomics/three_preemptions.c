// The reader fails only if it alternates with the writer.
// bound: 3
// outcomes: pass assertion
// minimum_preemptions: 3
#include "test_threads.h"

static atomic_int value;

static void write_values(void) {
  value = 1;
  value = 2;
}

static void read_values(void) {
  assert(!(value == 0 && value == 1 && value == 2));  // finding
}

int main(void) { RUN_THREADS(write_values, read_values); }
