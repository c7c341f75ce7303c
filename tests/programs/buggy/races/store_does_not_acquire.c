// A sequentially consistent store does not acquire the value that it overwrites.
// outcomes: pass data_race
#include "test_threads.h"

int payload;
static atomic_int state;

static void produce_payload(void) {
  payload = 1;  // finding
  state = 1;
}

static void consume_payload(void) {
  if (atomic_load_explicit(&state, memory_order_relaxed) != 1) return;
  state = 2;
  assert(payload == 1);  // finding
}

int main(void) { RUN_THREADS(produce_payload, consume_payload); }
