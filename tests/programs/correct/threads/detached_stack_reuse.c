// A thread may reuse the stack and thread-local storage of a detached one without a race.
#include "test_threads.h"

static _Thread_local int thread_value;

__attribute__((noinline)) void store_value(volatile int* target) { *target = 1; }

static void write_own_memory(void) {
  int local;
  assert(thread_value == 0);
  store_value(&local);
  store_value(&thread_value);
}

int main(void) {
  for (int index = 0; index < 3; ++index) pthread_detach(start_thread(write_own_memory));
}
