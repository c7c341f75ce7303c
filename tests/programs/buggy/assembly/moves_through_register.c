// A load and a store through a pointer in a register are steps, and can lose an update.
// outcomes: pass assertion
// settings: memory_model = "sequential_consistency"
// schedule_counts: 3 9 20
// minimum_preemptions: 1
#include "test_threads.h"

static long counter;

static void increment_counter(void) {
  long value;
  __asm__ volatile("movq (%1), %0" : "=r"(value) : "r"(&counter) : "memory");
  __asm__ volatile("movq %0, (%1)" : : "r"(value + 1), "r"(&counter) : "memory");
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
