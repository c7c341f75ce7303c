// The array shares a granule of the race detector with its red zone.
#include "test_threads.h"

_Alignas(16) int counters[2];
static atomic_int step_count;

static void increment_counter(void) {
  const int index = step_count++;
#ifdef FIXED
  ++counters[index];
#else
  counters[1] += index + 1;
#endif
}

int main(void) { RUN_THREADS(increment_counter, increment_counter); }
