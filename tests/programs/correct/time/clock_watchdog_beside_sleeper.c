// A polled clock does not skip the end of a sleep. Ineffective yields stall the sleeper.
// bound: 1
// outcomes: pass timing_assumption
#include <sched.h>
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) {
  sleep(5);
  is_ready = true;
}

int main(void) {
  start_thread(set_ready);
  for (const time_t start = time(NULL); !is_ready; sched_yield()) assert(time(NULL) < start + 8);
}
