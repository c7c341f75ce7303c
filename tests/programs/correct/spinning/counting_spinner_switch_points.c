// Only the first 7 polls of an unbounded counting spin are switch points.
// bound: 1
// schedule_counts: 1 8
#include "test_threads.h"

static atomic_bool is_ready;
volatile long iteration_count;

static void set_ready(void) { is_ready = true; }  // The last preemption precedes this store.

__attribute__((noinline)) bool load_flag(void) { return is_ready; }

int main(void) {
  const pthread_t thread = start_thread(set_ready);
  while (!load_flag()) ++iteration_count;
  join_thread(thread);
}
