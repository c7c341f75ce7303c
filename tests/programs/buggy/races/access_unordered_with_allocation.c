// An allocation is a write to the block, whether that is small or consists of whole pages.
// outcomes: pass data_race
// minimum_preemptions: 0
#include "test_orders.h"

static char *small_block, *large_block;

static void allocate_blocks(void) {
  STORE(small_block, malloc(24), RELAXED);       // finding
  STORE(large_block, malloc(1 << 20), RELAXED);  // finding
}

static void fill_blocks(void) {
  char* block = LOAD(small_block, RELAXED);
  if (block != NULL) block[20] = 1;  // finding
  block = LOAD(large_block, RELAXED);
  if (block != NULL) block[50000] = 1;  // finding
}

int main(void) { RUN_THREADS(allocate_blocks, fill_blocks); }
