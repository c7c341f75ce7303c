// The address and the uninitialized contents of a reused block enter the fingerprint.
#include "test_threads.h"

static atomic_long sink;

static void use_blocks(void) {
  for (int round = 0; round < 2; ++round) {
    volatile long* block = malloc(64);
    block[4] = atomic_exchange(&sink, (long)block + block[4] + 1);
    free((void*)block);
  }
}

int main(void) { RUN_THREADS(use_blocks, use_blocks); }
