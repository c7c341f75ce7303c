// Fences add no switch points.
// schedule_counts: 3 5 7
#include "test_threads.h"

static atomic_int counter;

static void increment_counter(void) {
  atomic_thread_fence(memory_order_seq_cst);
  ++counter;
  atomic_signal_fence(memory_order_seq_cst);
  atomic_thread_fence(memory_order_acquire);
}

int main(void) { RUN_THREADS(increment_counter, increment_counter); }
