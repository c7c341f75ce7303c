// A release fence does not publish a later write.
// outcomes: pass data_race
#include "test_threads.h"

int payload;
static atomic_bool is_ready;

static void produce_payload(void) {
  atomic_thread_fence(memory_order_release);
  payload = 1;  // finding
  atomic_store_explicit(&is_ready, true, memory_order_relaxed);
}

static void consume_payload(void) {
  if (is_ready) assert(payload == 1);  // finding
}

int main(void) { RUN_THREADS(produce_payload, consume_payload); }
