// A pointer into a block is used after realloc has moved the block.
// outcomes: use_after_free
#include <string.h>

#include "test_threads.h"

char* volatile block;
char copy[16];

static void grow_block(void) { block = realloc(block, 1 << 20); }

int main(void) {
  block = calloc(16, 1);
  const char* old_block = block;
  RUN_THREADS(grow_block);
  memcpy(copy, old_block, sizeof copy);
}
