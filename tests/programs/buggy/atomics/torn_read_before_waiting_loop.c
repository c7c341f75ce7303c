// bound: 1
// settings: max_steps = 40000
// outcomes: pass assertion
// The loads of `first` and `second` are at new instructions, so they stay switch points however
// many other instructions the series of polls has.
#include "test_threads.h"

#define REPEAT_8(code) code code code code code code code code

atomic_int unchanged, first, second, is_reading, is_done;

static void write_pair(void) {
  if (is_reading) {
    first = 1;
    second = 1;
  }
  is_done = 1;
}

int main(void) {
  const pthread_t thread = start_thread(write_pair);
  is_reading = 1;
  REPEAT_8(REPEAT_8(REPEAT_8(atomic_load(&unchanged);)))
  const int first_value = first;
  const int second_value = second;
  for (volatile int count = 0; !is_done;) ++count;
  join_thread(thread);
  assert(first_value == second_value);  // finding
}
