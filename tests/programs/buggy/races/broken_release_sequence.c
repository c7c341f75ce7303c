// Another thread's relaxed store ends a release sequence.
// bound: 0
// outcomes: pass data_race
#include "test_threads.h"

int payload;
static atomic_int state;

static void produce_payload(void) {
  payload = 1;  // finding
  state = 1;
}

static void overwrite_state(void) {
  if (atomic_load_explicit(&state, memory_order_relaxed) != 1) return;
  atomic_store_explicit(&state, 2, memory_order_relaxed);
}

static void consume_payload(void) {
  if (state == 2) assert(payload == 1);  // finding
}

int main(void) { RUN_THREADS(produce_payload, overwrite_state, consume_payload); }
