// Another thread's relaxed read-modify-write continues a release sequence.
// bound: 0
// results: 0 1
#include "test_result.h"
#include "test_threads.h"

int payload, observed;
static atomic_int state;

static void produce_payload(void) {
  payload = 1;
  atomic_store_explicit(&state, 1, memory_order_release);
}

static void increment_state(void) { atomic_fetch_add_explicit(&state, 1, memory_order_relaxed); }

static void consume_payload(void) {
  if (atomic_load_explicit(&state, memory_order_acquire) == 2) observed = payload;
}

int main(void) {
  RUN_THREADS(produce_payload, increment_state, consume_payload);
  return report_result(observed);
}
