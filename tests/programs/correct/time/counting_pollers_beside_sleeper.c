// Time passes while the running threads only poll, although their states never repeat.
// bound: 0
// settings: max_steps = 40000
#include <sched.h>
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void wait_until_ready(void) {
  for (volatile int count = 0; !is_ready; ++count) sched_yield();
}

static void set_ready(void) {
  sleep(3600);
  is_ready = true;
}

int main(void) { RUN_THREADS(set_ready, wait_until_ready, wait_until_ready); }
