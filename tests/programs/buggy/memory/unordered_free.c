// A write that is unordered with a free is a race before it and a use after free behind it.
// outcomes: data_race use_after_free
#include "test_threads.h"

int* block;

static void write_block(void) {
  *block = 1;  // finding
}

static void free_block(void) {
  free(block);  // finding
}

int main(void) {
  block = malloc(sizeof *block);
  RUN_THREADS(write_block, free_block);
}
