// An atomic operation uses a freed block.
// outcomes: use_after_free
#include "test_threads.h"

atomic_int* counter;

static void increment_counter(void) {
  ++*counter;  // finding
}

int main(void) {
  counter = calloc(1, sizeof *counter);
  free(counter);  // finding
  RUN_THREADS(increment_counter);
}
