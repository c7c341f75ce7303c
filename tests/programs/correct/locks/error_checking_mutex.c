// An error-checking mutex returns EDEADLK and EPERM.
#include <errno.h>

#include "test_threads.h"

static pthread_mutex_t mutex;

static void unlock_foreign_mutex(void) { assert(pthread_mutex_unlock(&mutex) == EPERM); }

int main(void) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_settype(&attributes, PTHREAD_MUTEX_ERRORCHECK);
  pthread_mutex_init(&mutex, &attributes);
  assert(pthread_mutex_lock(&mutex) == 0);
  assert(pthread_mutex_lock(&mutex) == EDEADLK);
  assert(pthread_mutex_trylock(&mutex) == EBUSY);
  RUN_THREADS(unlock_foreign_mutex);
  assert(pthread_mutex_unlock(&mutex) == 0);
  assert(pthread_mutex_destroy(&mutex) == 0);
}
