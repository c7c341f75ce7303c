// Atomics are steps even in a function that opts out of ThreadSanitizer.
// outcomes: pass assertion
// settings: memory_model = "sequential_consistency"
// schedule_counts: 3 9 20
#include "test_threads.h"

static atomic_int counter;

#ifdef __clang__
#define OPT_OUT __attribute__((disable_sanitizer_instrumentation))
#else
#define OPT_OUT __attribute__((no_sanitize("thread")))
#endif

OPT_OUT static void increment_counter(void) {
  atomic_store_explicit(&counter, counter + 1, memory_order_release);
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
