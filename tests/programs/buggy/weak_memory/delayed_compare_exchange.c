// A relaxed compare-exchange may succeed on a value that was overwritten before the flag was set.
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_orders.h"

static int owner, is_assigned;

static void assign_owner(void) {
  STORE(owner, 1, RELAXED);
  STORE(is_assigned, 1, RELAXED);
}

static void claim_owner(void) {
  int expected = 0;
  if (!LOAD(is_assigned, RELAXED)) return;
  __atomic_compare_exchange_n(&owner, &expected, 2, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED);
  assert(expected == 1);  // finding
}

int main(void) { RUN_THREADS(assign_owner, claim_owner); }
