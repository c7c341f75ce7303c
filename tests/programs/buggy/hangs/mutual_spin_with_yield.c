// Each thread yields until the other withdraws its flag.
// outcomes: pass hang
// minimum_preemptions: 1
#include <sched.h>

#include "test_threads.h"

static atomic_bool is_interested[2];

static void enter_section(int index) {
  is_interested[index] = true;
  while (is_interested[1 - index]) sched_yield();
  is_interested[index] = false;
}

static void run_first(void) { enter_section(0); }

static void run_second(void) { enter_section(1); }

int main(void) { RUN_THREADS(run_first, run_second); }
