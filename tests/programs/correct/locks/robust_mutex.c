// Locking a robust mutex whose owner has ended returns EOWNERDEAD.
// results: 0 1
#include <errno.h>

#include "test_result.h"
#include "test_threads.h"

static pthread_mutex_t mutex;

static void lock_mutex(void) { pthread_mutex_lock(&mutex); }

int main(void) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&mutex, &attributes);
  const pthread_t thread = start_thread(lock_mutex);
  const bool has_owner_ended = pthread_mutex_lock(&mutex) == EOWNERDEAD;
  if (has_owner_ended) assert(pthread_mutex_consistent(&mutex) == 0);
  pthread_mutex_unlock(&mutex);
  join_thread(thread);
  return report_result(has_owner_ended);
}
