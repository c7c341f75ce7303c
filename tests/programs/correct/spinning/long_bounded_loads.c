// A bounded loop of 128 loads follows the core rules: the thread can start before each load.
// bound: 1
// schedule_counts: 1 128
#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

int main(void) {
  const pthread_t thread = start_thread(set_ready);
  for (int attempt = 0; attempt < 128 && !is_ready; ++attempt) {
  }
  join_thread(thread);
}
