// The readings of one step do not skip seconds while another thread could run.
// bound: 0
#include <sched.h>
#include <time.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

int main(void) {
  start_thread(set_ready);
  for (const time_t start = time(NULL); !is_ready; sched_yield()) {
    for (int index = 0; index < 100; ++index) assert(time(NULL) < start + 2);
  }
}
