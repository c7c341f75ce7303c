// The zeros of calloc and a realloc in place are writes to the whole block.
// outcomes: data_race pass
// bound: 0
// settings: leak_check = false
#include <stdint.h>

#include "test_threads.h"

enum { kSize = 6 << 20 };
_Atomic(char*) zeroed_block;
_Atomic(char*) resized_block;
_Atomic(char*) initial_block;
volatile char sink;

static void publish_blocks(void) {
  // After these moves, the thread resizes initial_block in place.
  void* volatile moved_block = malloc(4 << 20);
  for (int index = 0; index < 2; ++index) moved_block = realloc(moved_block, 4 << 20);
  initial_block = realloc(initial_block, 100000);
  char* block = calloc(kSize, 1);  // finding
  atomic_store_explicit(&zeroed_block, block, memory_order_relaxed);
  const volatile uintptr_t initial_address = (uintptr_t)initial_block;
  block = realloc(initial_block, 100001);  // finding
  assert((uintptr_t)block == initial_address);
  atomic_store_explicit(&resized_block, block, memory_order_relaxed);
}

static void read_blocks(void) {
  char* block = atomic_load_explicit(&zeroed_block, memory_order_relaxed);
  if (block != NULL) sink = block[kSize - 1];  // finding
  block = atomic_load_explicit(&resized_block, memory_order_relaxed);
  if (block == initial_block) sink = block[50000];  // finding
}

int main(void) {
  initial_block = calloc(100000, 1);
  RUN_THREADS(publish_blocks, read_blocks);
}
