// A read is ordered after the free of its block.
// outcomes: pass use_after_free
#include "test_threads.h"

static int* block;
static atomic_bool is_freed;
int observed;

static void free_block(void) {
  free(block);  // finding
  is_freed = true;
}

static void read_block(void) {
  if (is_freed) observed = block[5];  // finding
}

int main(void) {
  block = calloc(8, sizeof *block);
  RUN_THREADS(free_block, read_block);
}
