// After a load of one half has seen a store, a load of the whole word sees it too.
#include "test_orders.h"

static union {
  long whole;
  int halves[2];
} word;

static void write_word(void) { STORE(word.whole, 1L << 32, RELAXED); }

static void read_word(void) {
  if (LOAD(word.halves[1], RELAXED)) assert(LOAD(word.whole, RELAXED) != 0);
}

int main(void) { RUN_THREADS(write_word, read_word); }
