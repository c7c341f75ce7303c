// A loop that sleeps is a spin, so it is a hang even in the root.
// bound: 0
// settings: max_steps = 5000
// outcomes: hang
#include <unistd.h>

#include "test_threads.h"

static atomic_int phase;

static void advance_phase(void) {
  phase = 1;
  phase = 2;
}

int main(void) {
  start_thread(advance_phase);
  while (phase != 1) usleep(1000);  // finding
}
