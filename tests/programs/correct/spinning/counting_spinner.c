// A spin loop that counts its iterations never repeats a state, and still ends.
// bound: 0
#include "test_threads.h"

static atomic_bool is_ready;
long iteration_count;

static void wait_until_ready(void) {
  while (!is_ready) ++iteration_count;
}

static void set_ready(void) { is_ready = true; }

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
