// bound: 0
// The extension of the bounded loop must end, or the check for starved threads never runs.
#include "test_threads.h"

atomic_int unchanged;
static atomic_int state;

static void set_low_bit(void) { atomic_fetch_or(&state, 1); }

int main(void) {
  const pthread_t thread = start_thread(set_low_bit);
  for (int count = 0; count < 3000; ++count) atomic_load(&unchanged);
  while (atomic_fetch_add(&state, 2) % 2 == 0) {
  }
  join_thread(thread);
}
