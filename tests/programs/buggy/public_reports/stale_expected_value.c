// A failed compare-exchange stores the locked value in `expected`, so the retry takes a held lock.
// Report: https://github.com/open-vela/nuttx/pull/84
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_threads.h"

static atomic_int lock_word, owner_count;

static void run_critical_section(void) {
  int expected = 0;
  while (!atomic_compare_exchange_strong(&lock_word, &expected, -1)) {
#ifdef FIXED
    expected = 0;
#endif
  }
  assert(++owner_count == 1);  // finding
  --owner_count;
  lock_word = 0;
}

int main(void) { RUN_THREADS(run_critical_section, run_critical_section); }
