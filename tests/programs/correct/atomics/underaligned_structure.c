// Clang calls libatomic for an 8-byte structure with 4-byte alignment.
// flags: -latomic
// settings: memory_model = "sequential_consistency"
// schedule_counts: 3 9 20
#include "test_threads.h"

typedef struct {
  int first, second;
} Pair;
static Pair* pair;

static void update_pair(void) {
  Pair value;
  __atomic_load(pair, &value, __ATOMIC_ACQUIRE);
  Pair next = {value.first + 1, value.second + 1};
  __atomic_compare_exchange(pair, &value, &next, false, __ATOMIC_SEQ_CST, __ATOMIC_RELAXED);
}

int main(void) {
  pair = calloc(1, sizeof *pair);
  RUN_THREADS(update_pair, update_pair);
  assert(pair->first > 0 && pair->first == pair->second);
}
