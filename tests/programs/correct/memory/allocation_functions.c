// calloc clears, realloc preserves, aligned allocations align, and an impossible size fails.
#include <stdint.h>
#include <string.h>

#include "test_threads.h"

volatile size_t impossible_size = SIZE_MAX / 2;

static void check_allocations(void) {
  char* volatile block = memset(malloc(100), 1, 100);
  free(block);
  block = calloc(100, 1);
  assert(block[0] == 0 && block[99] == 0);
  block[99] = 7;
  block = realloc(block, 1 << 20);
  assert(block[99] == 7);
  free(block);
  block = aligned_alloc(4096, 4096);
  assert((uintptr_t)block % 4096 == 0);
  free(block);
  block = malloc(impossible_size);
  assert(block == NULL);
  block = calloc(impossible_size, 4);
  assert(block == NULL);
}

int main(void) { RUN_THREADS(check_allocations, check_allocations); }
