// outcomes: pass assertion
// settings: race_check = false
// In the root schedule, the second thread's store changes no byte.
#include "test_threads.h"

static int is_set;

static void set_flag(void) { __atomic_store_n(&is_set, 1, __ATOMIC_SEQ_CST); }

static void check_then_set_flag(void) {
  assert(!is_set);  // finding
  set_flag();
}

int main(void) { RUN_THREADS(check_then_set_flag, set_flag); }
