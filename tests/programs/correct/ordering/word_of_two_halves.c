// A 64-bit load synchronizes with the stores to both of its halves.
// bound: 1
#include <stdint.h>

#include "test_threads.h"

static union {
  uint64_t whole;
  uint32_t halves[2];
} word;
static int data[2];

static void publish_half(int index) {
  data[index] = 1;
  __atomic_store_n(&word.halves[index], 1, __ATOMIC_RELEASE);
}

static void publish_lower(void) { publish_half(0); }

static void publish_upper(void) { publish_half(1); }

static void consume_data(void) {
  while (__atomic_load_n(&word.whole, __ATOMIC_ACQUIRE) != 0x100000001) {
  }
  assert(data[0] + data[1] == 2);
}

int main(void) { RUN_THREADS(consume_data, publish_lower, publish_upper); }
