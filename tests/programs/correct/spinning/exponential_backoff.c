// A spin loop with a growing number of pause instructions, then yields.
#include <sched.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void wait_until_ready(void) {
  for (unsigned attempt = 0; !is_ready; ++attempt) {
    if (attempt < 4) {
      for (int index = 0; index < 1 << attempt; ++index) __builtin_ia32_pause();
    } else {
      sched_yield();
    }
  }
}

static void set_ready(void) { is_ready = true; }

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
