// A condition wait returns EPERM if the thread does not hold a mutex that knows its owner.
// schedule_counts: 1 0 0
#include <errno.h>

#include "test_threads.h"

pthread_mutex_t checked_mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
pthread_mutex_t recursive_mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;
pthread_cond_t condition = PTHREAD_COND_INITIALIZER;

static void wait_without_mutex(void) {
  assert(pthread_cond_wait(&condition, &checked_mutex) == EPERM);
  assert(pthread_cond_wait(&condition, &recursive_mutex) == EPERM);
}

int main(void) {
  pthread_mutex_lock(&checked_mutex);
  RUN_THREADS(wait_without_mutex);
  return pthread_cond_destroy(&condition);
}
