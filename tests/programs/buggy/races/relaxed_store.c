// A relaxed store does not publish plain data.
// outcomes: pass data_race
#include "test_threads.h"

int payload;
static atomic_bool is_ready;

static void produce_payload(void) {
  payload = 1;  // finding
  atomic_store_explicit(&is_ready, true, memory_order_relaxed);
}

static void consume_payload(void) {
  if (!atomic_load_explicit(&is_ready, memory_order_acquire)) return;
  assert(payload == 1);  // finding
}

int main(void) { RUN_THREADS(produce_payload, consume_payload); }
