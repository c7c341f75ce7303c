// A mutex waits on the value LOCKED, for which the unlock omits the futex wake.
// Report: https://github.com/SerenityOS/serenity/pull/20425
// outcomes: pass deadlock
// minimum_preemptions: 1
#include "test_futex.h"
#include "test_threads.h"

enum { UNLOCKED, LOCKED, CONTENDED };
static atomic_int state;
static int counter;

static void lock_mutex(void) {
  int observed = UNLOCKED;
  if (atomic_compare_exchange_strong(&state, &observed, LOCKED)) return;
#ifndef FIXED
  wait_on_futex(&state, observed, NULL);
#endif
  while (atomic_exchange(&state, CONTENDED) != UNLOCKED) wait_on_futex(&state, CONTENDED, NULL);
}

static void increment_counter(void) {
  lock_mutex();
  ++counter;
  if (atomic_exchange(&state, UNLOCKED) == CONTENDED) wake_futex(&state, 1);
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
