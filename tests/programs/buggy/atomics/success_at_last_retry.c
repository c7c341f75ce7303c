// A success at the last of 5,000 polls is mistaken for a timeout.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_threads.h"

static atomic_bool is_ready;

static void poll_flag(void) {
  int attempt = 0;
  bool has_succeeded = false;
  for (; attempt < 5000 && !has_succeeded; ++attempt) has_succeeded = is_ready;
  assert(has_succeeded == (attempt < 5000));  // finding
}

static void set_ready(void) { is_ready = true; }

int main(void) { RUN_THREADS(poll_flag, set_ready); }
