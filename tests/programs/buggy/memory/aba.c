// The allocator reuses an address, so a compare-exchange accepts a different block.
// outcomes: pass assertion
// minimum_preemptions: 1
// settings: leak_check = false
#include "test_threads.h"

static void* _Atomic head;
static atomic_int generation;

static void remove_block(void) {
  void* block = head;
  if (block == NULL || generation != 0) return;
  if (atomic_compare_exchange_strong(&head, &block, NULL)) assert(generation == 0);  // finding
}

static void replace_block(void) {
  void* block = atomic_exchange(&head, NULL);
  if (block == NULL) return;
  free(block);
  generation = 1;
  head = malloc(16);
}

int main(void) {
  head = malloc(16);
  RUN_THREADS(remove_block, replace_block);
}
