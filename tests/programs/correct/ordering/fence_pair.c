// Release and acquire fences synchronize through relaxed operations.
#include "test_threads.h"

int payload;
static atomic_bool is_ready;

static void produce_payload(void) {
  payload = 1;
  atomic_thread_fence(memory_order_release);
  atomic_store_explicit(&is_ready, true, memory_order_relaxed);
}

static void consume_payload(void) {
  if (!atomic_load_explicit(&is_ready, memory_order_relaxed)) return;
  atomic_thread_fence(memory_order_acquire);
  assert(payload == 1);
}

int main(void) { RUN_THREADS(produce_payload, consume_payload); }
