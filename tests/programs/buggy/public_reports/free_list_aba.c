// Without a version in its head, a free list links an allocated block again.
// Report: https://github.com/ICLDisco/parsec/issues/21
// flags: -mcx16 -latomic
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_threads.h"

typedef struct {
  long index, version;
} Head;

static _Atomic Head head;
static atomic_long next_indices[] = {1, 2, 3, -1};
static long retained_index;

static bool replace_head(Head expected, long index) {
  Head desired = {index, expected.version};
#ifdef FIXED
  ++desired.version;
#endif
  return atomic_compare_exchange_weak(&head, &expected, desired);
}

static long allocate_block(void) {
  for (;;) {
    Head current = atomic_load(&head);
    if (replace_head(current, next_indices[current.index])) return current.index;
  }
}

static void release_block(long index) {
  Head current;
  do {
    current = atomic_load(&head);
    next_indices[index] = current.index;
  } while (!replace_head(current, index));
}

static void allocate_one_block(void) { allocate_block(); }

static void recycle_first_block(void) {
  long first_index = allocate_block();
  retained_index = allocate_block();
  release_block(first_index);
}

int main(void) {
  RUN_THREADS(allocate_one_block, recycle_first_block);
  assert(allocate_block() != retained_index);  // finding
}
