// Of 100 weak compare-exchanges at one site before the second thread, only the first may fail. So
// the 3, 5 and 7 schedules of two increments occur once more, with one more preemption.
// schedule_counts: 3 8 12
#include "test_threads.h"

static atomic_int counter;
volatile int round_count = 100;

__attribute__((noinline)) static void try_increment(void) {
  int value = counter;
  atomic_compare_exchange_weak(&counter, &value, value + 1);
}

static void increment_counter(void) { ++counter; }

int main(void) {
  while (counter < round_count) try_increment();
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 102);
}
