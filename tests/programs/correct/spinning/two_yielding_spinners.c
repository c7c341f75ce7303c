// Two threads that yield to each other do not starve a third.
#include <sched.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void wait_until_ready(void) {
  while (!is_ready) sched_yield();
}

static void set_ready(void) { is_ready = true; }

int main(void) { RUN_THREADS(wait_until_ready, wait_until_ready, set_ready); }
