// A loop of loads whose counter is on the heap, in a caller's frame or in libc is not a hang.
// schedule_counts: 1 0 0
// settings: leak_check = false
#include "test_threads.h"

static atomic_bool is_ready;

__attribute__((noinline)) bool decrement_counter(int* counter) { return --*counter > 0; }

__attribute__((noinline)) bool load_flag(void) { return is_ready; }

int main(void) {
  int* counter = malloc(sizeof *counter);
  *counter = 3000;
  while (!is_ready && decrement_counter(counter)) {
  }
  for (volatile int index = 0; index < 3000 && !load_flag(); ++index) {
  }
  while (!is_ready && rand() % 64 != 0) {
  }
}
