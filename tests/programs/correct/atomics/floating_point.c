// Compound assignment to an atomic double is atomic.
// flags: -latomic
#include "test_threads.h"

static _Atomic double sum;

static void add_half(void) { sum += 0.5; }

int main(void) {
  RUN_THREADS(add_half, add_half);
  assert(sum == 1.0);
}
