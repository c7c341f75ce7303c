// Stale reads of different sizes return values that the bytes have held, in their order.
// results: 0 1 2 11 12 31 32 52 99
#include "test_orders.h"

static union {
  short whole;
  char bytes[2];
} word;
static int flag, result = 99;

static void write_word(void) {
  STORE(word.bytes[1], 1, RELAXED);
  STORE(word.bytes[0], 2, RELAXED);
  STORE(word.whole, 0x0203, RELAXED);
  STORE(flag, 1, RELAXED);
}

static void read_word(void) {
  if (!LOAD(flag, RELAXED)) return;
  const int whole = LOAD(word.whole, RELAXED);
  result = 10 * (whole / 256 + whole % 256) + LOAD(word.bytes[1], RELAXED);
}

int main(void) {
  RUN_THREADS(write_word, read_word);
  return report_result(result);
}
