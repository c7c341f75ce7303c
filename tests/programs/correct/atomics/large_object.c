// Operations on an atomic object that is not lock-free are one step each.
// flags: -latomic
// schedule_counts: 3 9 20
#include "test_threads.h"

typedef struct {
  long values[5];
} Block;
static _Atomic Block block;

static void update_block(void) {
  Block value = atomic_load(&block);
  assert(value.values[0] == value.values[4]);
  value.values[0] = ++value.values[4];
  atomic_store(&block, value);
}

int main(void) { RUN_THREADS(update_block, update_block); }
