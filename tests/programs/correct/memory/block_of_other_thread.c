// An allocation may get the block that another thread has freed, without a race on it.
// results: 0 1
// bound: 2
#include "test_result.h"
#include "test_threads.h"

int* volatile old_block;
int* volatile new_block;

static void free_block(void) {
  *old_block = 1;
  free(old_block);
}

static void allocate_block(void) {
  new_block = malloc(sizeof(int));
  *new_block = 2;
}

int main(void) {
  old_block = malloc(sizeof(int));
  RUN_THREADS(free_block, allocate_block);
  return report_result(new_block == old_block);
}
