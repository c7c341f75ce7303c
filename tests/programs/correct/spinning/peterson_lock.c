// A spin on two locations ends when either changes.
#include "test_threads.h"

static atomic_int is_interested[2], turn;
static int counter;

static void increment_counter(int index) {
  is_interested[index] = 1;
  turn = 1 - index;
  while (is_interested[1 - index] && turn != index) {
  }
  ++counter;
  is_interested[index] = 0;
}

static void run_first(void) { increment_counter(0); }

static void run_second(void) { increment_counter(1); }

int main(void) {
  RUN_THREADS(run_first, run_second);
  assert(counter == 2);
}
