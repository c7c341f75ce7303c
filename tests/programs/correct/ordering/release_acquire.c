// A release store publishes plain data to an acquire load.
#include "test_threads.h"

int payload;
static atomic_bool is_ready;

static void produce_payload(void) {
  payload = 1;
  atomic_store_explicit(&is_ready, true, memory_order_release);
}

static void consume_payload(void) {
  if (atomic_load_explicit(&is_ready, memory_order_acquire)) assert(payload == 1);
}

int main(void) { RUN_THREADS(produce_payload, consume_payload); }
