// An acq_rel fence forwards a release store to an acquire load of another variable.
// bound: 0
// results: 0 1
#include "test_result.h"
#include "test_threads.h"

int payload, observed;
static atomic_bool first_flag, second_flag;

static void produce_payload(void) {
  payload = 1;
  atomic_store_explicit(&first_flag, true, memory_order_release);
}

static void forward_flag(void) {
  if (!atomic_load_explicit(&first_flag, memory_order_relaxed)) return;
  atomic_thread_fence(memory_order_acq_rel);
  atomic_store_explicit(&second_flag, true, memory_order_relaxed);
}

static void consume_payload(void) {
  if (atomic_load_explicit(&second_flag, memory_order_acquire)) observed = payload;
}

int main(void) {
  RUN_THREADS(produce_payload, forward_flag, consume_payload);
  return report_result(observed);
}
