// A loop of fences has no visible operation, and its state repeats.
// bound: 0
// settings: max_step_accesses = 1000000
// outcomes: hang
#include "test_threads.h"

volatile bool is_ready;

static void wait_until_ready(void) {
  while (!is_ready) atomic_thread_fence(memory_order_seq_cst);
}

int main(void) { RUN_THREADS(wait_until_ready); }
