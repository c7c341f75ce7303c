// The consumer publishes read_index before wrapping it, so the producer overruns a full ring.
// Report: https://github.com/QuantumLeaps/lock-free-ring-buffer/issues/1
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_threads.h"

enum { SLOT_COUNT = 3 };
static atomic_int read_index = 2, write_index = 1;
static int pushed_count = 2;

static void pop_element(void) {
#ifdef FIXED
  read_index = (read_index + 1) % SLOT_COUNT;
#else
  if (++read_index == SLOT_COUNT) read_index = 0;
#endif
}

static void push_elements(void) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    int next_index = (write_index + 1) % SLOT_COUNT;
    if (next_index == read_index) return;
    write_index = next_index;
    ++pushed_count;
  }
}

int main(void) {
  RUN_THREADS(pop_element, push_elements);
  assert((write_index - read_index + SLOT_COUNT) % SLOT_COUNT == pushed_count - 1);  // finding
}
