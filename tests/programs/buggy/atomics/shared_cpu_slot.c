// Two threads can run on one CPU, so a slot per CPU is not private.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <sched.h>

#include "test_threads.h"

static atomic_bool is_slot_used[64];

static void claim_slot(void) {
  assert(!atomic_exchange(&is_slot_used[sched_getcpu()], true));  // finding
}

int main(void) { RUN_THREADS(claim_slot, claim_slot); }
