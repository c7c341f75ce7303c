// Six reads that are ordered before a write do not hide an earlier one that is not.
// bound: 0
// outcomes: data_race
#include "test_threads.h"

volatile int value;
static atomic_bool has_read;

static void read_unordered(void) {
  (void)value;  // finding
  atomic_store_explicit(&has_read, true, memory_order_relaxed);
}

static void read_ordered(void) { (void)value; }

int main(void) {
  start_thread(read_unordered);
  while (!atomic_load_explicit(&has_read, memory_order_relaxed)) {
  }
  for (int index = 0; index < 6; ++index) RUN_THREADS(read_ordered);
  value = 1;  // finding
}
