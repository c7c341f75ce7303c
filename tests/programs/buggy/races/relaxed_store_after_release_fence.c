// A release fence does not order a later relaxed store, although that always executes first.
// outcomes: pass data_race
#include "test_threads.h"

static atomic_bool is_finished;
static atomic_int* volatile value;

static void store_value(void) {
  atomic_thread_fence(memory_order_release);
  atomic_store_explicit(value, 1, memory_order_relaxed);  // finding
  atomic_store_explicit(&is_finished, true, memory_order_relaxed);
}

static void free_if_finished(void) {
  if (is_finished) free(value);  // finding
}

int main(void) {
  value = malloc(sizeof *value);
  RUN_THREADS(store_value, free_if_finished);
}
