// outcomes: data_race
// A compare-exchange reads its expected operand with a plain access.
#include "test_threads.h"

static int next_ticket;
int owner;

static void try_lock(void) {
  __atomic_compare_exchange_n(&next_ticket, &owner, 1, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
}

static void release_lock(void) { __atomic_fetch_add(&owner, 1, __ATOMIC_SEQ_CST); }

int main(void) { RUN_THREADS(try_lock, release_lock); }
