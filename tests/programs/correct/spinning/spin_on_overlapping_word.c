// A store to the upper half enables a thread that spins on the whole word, before the next store.
// results: 0 1
// bound: 1
#include <stdint.h>

#include "test_result.h"
#include "test_threads.h"

static union {
  uint64_t whole;
  uint32_t halves[2];
} word;
static atomic_int phase;

static void store_half(void) {
  __atomic_store_n(&word.halves[1], 1, __ATOMIC_SEQ_CST);
  phase = 1;
}

int main(void) {
  const pthread_t thread = start_thread(store_half);
  while (__atomic_load_n(&word.whole, __ATOMIC_SEQ_CST) == 0) {
  }
  const int observed = phase;
  join_thread(thread);
  return report_result(observed);
}
