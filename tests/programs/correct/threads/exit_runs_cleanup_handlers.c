// pthread_exit runs cleanup handlers, whose operations are steps.
// schedule_counts: 3 5 7
#include "test_threads.h"

static atomic_int counter;

static void increment_counter(void* argument) { atomic_fetch_add(&counter, 1); }

static void exit_thread(void) {
  pthread_cleanup_push(increment_counter, NULL);
  pthread_exit(NULL);
  pthread_cleanup_pop(0);
}

int main(void) {
  RUN_THREADS(exit_thread, exit_thread);
  assert(counter == 2);
}
