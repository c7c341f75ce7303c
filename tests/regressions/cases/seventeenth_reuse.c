// Main takes its last allocation for a block that another thread has freed.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>

static _Atomic(void*) newest_block;

static void* free_block(void* block) {
  free(block);
  return NULL;
}

int main(void) {
  void* volatile old_block = malloc(100);
  pthread_t thread;
  pthread_create(&thread, NULL, free_block, old_block);
  pthread_join(thread, NULL);
  for (int index = 0; index < ALLOCATION_COUNT; ++index) newest_block = malloc(100);
  assert(newest_block != old_block);
}
