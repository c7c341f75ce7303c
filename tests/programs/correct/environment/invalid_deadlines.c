// Timed waits reject an unnormalized deadline and an unsupported clock, as glibc's do.
// fallback: a program with one thread
#include <errno.h>
#include <semaphore.h>

#include "test_futex.h"
#include "test_threads.h"

int main(void) {
  const struct timespec invalid = {1, 1000000000};
  const struct timespec valid = {1, 999999999};
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
  assert(pthread_mutex_timedlock(&mutex, &invalid) == 0);
  assert(pthread_mutex_timedlock(&mutex, &invalid) == EINVAL);
  assert(pthread_cond_timedwait(&condition, &mutex, &invalid) == EINVAL);
  int error = 0;  // Stays 0 after a spurious wakeup.
  while (error == 0) error = pthread_cond_timedwait(&condition, &mutex, &valid);
  assert(error == ETIMEDOUT);
  assert(pthread_cond_clockwait(&condition, &mutex, CLOCK_BOOTTIME, &valid) == EINVAL);

  sem_t semaphore;
  sem_init(&semaphore, 0, 0);
  assert(sem_timedwait(&semaphore, &invalid) == -1 && errno == EINVAL);
  int word = 0;
  assert(wait_on_futex(&word, 0, &invalid) == -1 && errno == EINVAL);
}
