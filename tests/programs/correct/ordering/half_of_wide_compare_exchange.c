// An 8-byte load of the upper half synchronizes with a 16-byte compare-exchange.
// results: 0 1
#include <stdint.h>

#include "test_result.h"
#include "test_threads.h"

static union {
  unsigned __int128 whole;
  uint64_t halves[2];
} pair;
static int data, observed;

static void publish_data(void) {
  data = 1;
  unsigned __int128 expected = 0;
  __atomic_compare_exchange_n(&pair.whole, &expected, (unsigned __int128)1 << 64, false,
                              __ATOMIC_RELEASE, __ATOMIC_RELAXED);
}

static void consume_data(void) {
  if (__atomic_load_n(&pair.halves[1], __ATOMIC_ACQUIRE) != 0) observed = data;
}

int main(void) {
  RUN_THREADS(publish_data, consume_data);
  return report_result(observed);
}
