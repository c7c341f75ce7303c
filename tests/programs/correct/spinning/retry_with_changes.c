// A retry loop that changes shared data in each iteration does not starve the other thread.
// bound: 0
#include "test_threads.h"

static atomic_int holder_count = 1;
long attempt_count;

static void acquire_slot(void) {
  while (holder_count++ != 0) {
    --holder_count;
    ++attempt_count;
  }
}

static void release_slot(void) { --holder_count; }

int main(void) { RUN_THREADS(acquire_slot, release_slot); }
