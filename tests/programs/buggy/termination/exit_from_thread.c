// A thread other than main exits the process with a failure code.
// outcomes: pass exit_code
// minimum_preemptions: 0
#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

static void check_ready(void) {
  if (!is_ready) exit(7);
}

int main(void) { RUN_THREADS(set_ready, check_ready); }
