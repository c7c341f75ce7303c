// The reader assumes that the writer has run.
// outcomes: pass assertion
// minimum_preemptions: 0
#include "test_threads.h"

static atomic_int value;

static void write_value(void) { value = 1; }

static void read_value(void) {
  assert(value == 1);  // finding
}

int main(void) { RUN_THREADS(write_value, read_value); }
