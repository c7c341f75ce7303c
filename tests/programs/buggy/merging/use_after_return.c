// outcomes: pass use_after_free
// minimum_preemptions: 1
// The load has the same reply and clock before and after the owner's function has returned.
#include "test_threads.h"

static atomic_int* _Atomic shared_value;

static void load_value(void) {
  atomic_int* value = shared_value;
  if (value != NULL) atomic_load_explicit(value, memory_order_relaxed);  // finding
}

__attribute__((noinline)) static void publish_local_variable(void) {
  atomic_int values[4096];  // No later frame reaches the first element.
  atomic_init(&values[0], 1);
  shared_value = &values[0];
  atomic_store_explicit(&shared_value, NULL, memory_order_relaxed);
}

int main(void) {
  const pthread_t thread = start_thread(load_value);
  publish_local_variable();
  join_thread(thread);
}
