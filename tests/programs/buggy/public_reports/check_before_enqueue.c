// A waiter checks is_ready before it registers, so a wakeup in between is lost.
// Report: https://github.com/zephyrproject-rtos/zephyr/pull/105859
// outcomes: pass hang
// minimum_preemptions: 1
#include <sched.h>

#include "test_threads.h"

static atomic_bool is_ready, is_parked;

static void wait_until_ready(void) {
  if (is_ready) return;
  is_parked = true;
#ifdef FIXED
  if (is_ready) return;
#endif
  while (is_parked) sched_yield();
}

static void wake_waiter(void) {
  is_ready = true;
  is_parked = false;
}

int main(void) { RUN_THREADS(wait_until_ready, wake_waiter); }
