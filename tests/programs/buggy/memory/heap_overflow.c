// Each access next to a heap block is found, whatever the block's size, alignment and history.
// outcomes: buffer_overflow
// bound: 0
// schedule_counts: 1
// settings: leak_check = false
#include <string.h>

#include "test_threads.h"

char* volatile block;
volatile char sink;
volatile size_t copy_size = 8;

static void access_neighbours(void) {
  sink = block[13];  // finding
  sink = block[12];
  block = malloc(32);
  sink = block[32];  // finding
  sink = block[-1];  // finding
  free(block);
  block = malloc(20);
  block[20] = 1;  // finding
  block = realloc(block, 30);
  block[29] = 1;
  block[30] = 1;  // finding
  block = realloc(block, 7);
  memset(block, 0, copy_size);  // finding
  block = aligned_alloc(256, 256);
  sink = block[256];  // finding
  block = malloc(10 * 64);
  sink = block[10 * 64 + 56];  // finding
  for (int round = 0; round < 2; ++round) {
    block = malloc(100001 + round);
    block[100000 + round] = 1;
    block[100001 + round] = 1;  // finding
    free(block);
  }
  block = malloc(6);
  atomic_store((atomic_int*)block + 1, 1);  // finding
}

int main(void) {
  block = malloc(13);
  RUN_THREADS(access_neighbours);
}
