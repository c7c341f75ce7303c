// A bounded loop of sleeps runs to its end at the cost of one deviation. They sum to less than
// max_stall.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <unistd.h>

#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

int main(void) {
  start_thread(set_ready);
  for (int attempt = 0; attempt < 20 && !is_ready; ++attempt) usleep(40000);
  assert(is_ready);  // finding
}
