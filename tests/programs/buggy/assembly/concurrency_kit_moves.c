// Concurrency Kit's loads and stores are plain moves in inline assembly, and can lose an update.
// outcomes: pass assertion
// settings: memory_model = "sequential_consistency"
// schedule_counts: 3 9 20
// minimum_preemptions: 1
#include <ck_pr.h>

#include "test_threads.h"

static int counter;

static void increment_counter(void) { ck_pr_store_int(&counter, ck_pr_load_int(&counter) + 1); }

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
