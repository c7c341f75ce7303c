// pthread_join delivers the thread's return value.
// schedule_counts: 1 0 0
#include "test_threads.h"

static void* return_argument(void* argument) { return argument; }

int main(void) {
  pthread_t thread;
  void* result = NULL;
  pthread_create(&thread, NULL, return_argument, &result);
  pthread_join(thread, &result);
  assert(result == &result);
}
