// A failed compare-exchange has only its failure order.
// outcomes: pass data_race
#include "test_threads.h"

int payload;
static atomic_int state;

static void produce_payload(void) {
  payload = 1;  // finding
  state = 1;
}

static void consume_payload(void) {
  int expected = 0;
  atomic_compare_exchange_strong_explicit(&state, &expected, 2, memory_order_acq_rel,
                                          memory_order_relaxed);
  if (expected == 1) assert(payload == 1);  // finding
}

int main(void) { RUN_THREADS(produce_payload, consume_payload); }
