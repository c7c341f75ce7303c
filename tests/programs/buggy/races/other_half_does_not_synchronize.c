// A load of one half does not synchronize with a store to the other, although both form one word.
// outcomes: pass data_race
#include <stdint.h>

#include "test_threads.h"

static union {
  uint64_t whole;
  uint32_t halves[2];
} word;
static atomic_bool is_published;
int data, observed;

static void publish_data(void) {
  data = 1;  // finding
  __atomic_store_n(&word.halves[0], 1, __ATOMIC_RELEASE);
  atomic_store_explicit(&is_published, true, memory_order_relaxed);
}

static void consume_data(void) {
  if (!atomic_load_explicit(&is_published, memory_order_relaxed)) return;
  __atomic_load_n(&word.whole, __ATOMIC_RELAXED);
  __atomic_load_n(&word.halves[1], __ATOMIC_ACQUIRE);
  observed = data;  // finding
}

int main(void) { RUN_THREADS(publish_data, consume_data); }
