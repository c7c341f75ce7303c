// A divisor is 0 between two stores.
// outcomes: pass crash
// minimum_preemptions: 1
#include "test_threads.h"

static atomic_int divisor = 1;
int quotient = 100;

static void replace_divisor(void) {
  divisor = 0;
  divisor = 2;
}

static void divide_value(void) {
  quotient /= divisor;  // finding
}

int main(void) { RUN_THREADS(replace_divisor, divide_value); }
