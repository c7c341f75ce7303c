// A read races with realloc even if the block does not move.
// outcomes: data_race
// bound: 0
// settings: leak_check = false
#include "test_threads.h"

char* block;
char* resized_block;
char observed;

static void read_block(void) { observed = block[50]; }  // finding

static void resize_block(void) {
  // After these moves, the thread resizes in place.
  void* volatile large_block = malloc(4 << 20);
  for (int index = 0; index < 2; ++index) large_block = realloc(large_block, 4 << 20);
  resized_block = realloc(block, 101);  // finding
}

int main(void) {
  block = realloc(calloc(100, 1), 100);
  RUN_THREADS(read_block, resize_block);
}
