// A read-modify-write instruction without a lock prefix is not atomic.
// outcomes: pass data_race
#include "test_threads.h"

static int counter;

static void increment_counter(void) {
  __asm__ volatile("incl %0" : "+m"(counter));  // finding
}

int main(void) { RUN_THREADS(increment_counter, increment_counter); }
