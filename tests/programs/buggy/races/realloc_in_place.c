// A read races with realloc even if the block does not move.
// outcomes: data_race
// bound: 0
#include "test_threads.h"

char* block;
char* resized_block;
char observed;

static void read_block(void) { observed = block[50]; }                   // finding
static void resize_block(void) { resized_block = realloc(block, 101); }  // finding

int main(void) {
  block = calloc(100, 1);
  RUN_THREADS(read_block, resize_block);
}
