// The zeros of calloc and a realloc are writes to the whole block.
// outcomes: data_race pass
// bound: 0
#include "test_threads.h"

enum { kSize = 6 << 20 };
_Atomic(char*) zeroed_block;
_Atomic(char*) resized_block;
char* initial_block;
volatile char sink;

static void publish_blocks(void) {
  char* block = calloc(kSize, 1);  // finding
  atomic_store_explicit(&zeroed_block, block, memory_order_relaxed);
  block = realloc(initial_block, 100001);  // finding
  atomic_store_explicit(&resized_block, block, memory_order_relaxed);
}

static void read_blocks(void) {
  char* block = atomic_load_explicit(&zeroed_block, memory_order_relaxed);
  if (block != NULL) sink = block[kSize - 1];  // finding
  block = atomic_load_explicit(&resized_block, memory_order_relaxed);
  if (block != NULL) sink = block[50000];  // finding
}

int main(void) {
  initial_block = calloc(100000, 1);
  RUN_THREADS(publish_blocks, read_blocks);
}
