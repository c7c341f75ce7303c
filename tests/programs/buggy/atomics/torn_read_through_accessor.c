// bound: 1
// settings: max_steps = 40000
// outcomes: pass assertion
// All loads are one instruction, as in unoptimized C++. Those of `first` and `second` follow a long
// bounded loop and precede a waiting loop, but they stay switch points since their objects are new.
#include "test_threads.h"

atomic_int unchanged, first, second, is_done;

__attribute__((noinline)) static bool is_set(atomic_int* flag) { return *flag != 0; }

static void write_pair(void) {
  first = 1;
  second = 1;
  is_done = 1;
}

int main(void) {
  const pthread_t thread = start_thread(write_pair);
  for (int count = 0; count < 140 && !is_set(&unchanged);) ++count;
  const bool is_first_set = is_set(&first);
  const bool is_second_set = is_set(&second);
  for (volatile int count = 0; !is_set(&is_done);) ++count;
  join_thread(thread);
  assert(is_first_set == is_second_set);  // finding
}
