// A consume load orders the accesses that depend on it.
#include "test_threads.h"

static int payload;
static int* _Atomic pointer;

static void produce_payload(void) {
  payload = 1;
  atomic_store_explicit(&pointer, &payload, memory_order_release);
}

static void consume_payload(void) {
  const int* value = atomic_load_explicit(&pointer, memory_order_consume);
  assert(value == NULL || *value == 1);
}

int main(void) { RUN_THREADS(produce_payload, consume_payload); }
