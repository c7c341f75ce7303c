// A block that one thread frees and another allocates carries no race.
#include "test_threads.h"

static atomic_int counter;

static void use_block(void) {
  for (int round = 0; round < 2; ++round) {
    volatile int* block = malloc(32);
    *block = 1;
    atomic_fetch_add_explicit(&counter, 1, memory_order_relaxed);
    free((void*)block);
  }
}

int main(void) { RUN_THREADS(use_block, use_block); }
