// Time that passes while workers loop is no stall, so a check that fails afterwards is a bug.
// bound: 1
// settings: max_steps = 100000
// outcomes: pass assertion
#include <unistd.h>

#include "test_threads.h"

static atomic_bool should_stop;
static atomic_int unsafe_count, exact_count;

static void count_iterations(void) {
  int count = 0;
  for (; !should_stop; ++count) unsafe_count = unsafe_count + 1;
  exact_count += count;
}

int main(void) {
  const pthread_t threads[] = {start_thread(count_iterations), start_thread(count_iterations)};
  sleep(2);
  should_stop = true;
  join_thread(threads[0]);
  join_thread(threads[1]);
  assert(unsafe_count == exact_count);  // finding
}
