// An acquire fence does not order an earlier read.
// outcomes: pass data_race
#include "test_threads.h"

int payload;
static atomic_bool is_ready;

static void produce_payload(void) {
  payload = 1;  // finding
  is_ready = true;
}

static void consume_payload(void) {
  if (!atomic_load_explicit(&is_ready, memory_order_relaxed)) return;
  assert(payload == 1);  // finding
  atomic_thread_fence(memory_order_acquire);
}

int main(void) { RUN_THREADS(produce_payload, consume_payload); }
