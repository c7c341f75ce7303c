// A decrement and a separate load let both threads free the block.
// outcomes: pass use_after_free
// minimum_preemptions: 1
#include "test_threads.h"

void* block;
static atomic_int reference_count = 2;

static void release_block(void) {
  --reference_count;
  if (reference_count == 0) free(block);  // finding
}

int main(void) {
  block = malloc(8);
  RUN_THREADS(release_block, release_block);
}
