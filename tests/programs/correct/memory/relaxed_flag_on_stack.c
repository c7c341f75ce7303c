// A function may return once it has read the last write to its atomic variable, even if relaxed.
#include "test_threads.h"

pthread_t setter;

static void* set_flag(void* argument) {
  atomic_int* flag = argument;
  if (!atomic_load_explicit(flag, memory_order_relaxed)) {
    atomic_store_explicit(flag, 1, memory_order_relaxed);
  }
  return NULL;
}

static void wait_for_flag(void) {
  atomic_int flag = 0;
  pthread_create(&setter, NULL, set_flag, &flag);
  while (!atomic_load_explicit(&flag, memory_order_relaxed)) continue;
}

int main(void) {
  RUN_THREADS(wait_for_flag);
  join_thread(setter);
}
