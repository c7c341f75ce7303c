// A timed wait without a signal times out, and its clock has then reached the deadline.
// fallback: a program with one thread
#include <errno.h>
#include <time.h>

#include "test_deadline.h"
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

int main(void) {
  pthread_condattr_t attributes;
  pthread_cond_t condition;
  struct timespec now;
  pthread_condattr_init(&attributes);
  pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
  pthread_cond_init(&condition, &attributes);
  const struct timespec* deadline = get_deadline(CLOCK_MONOTONIC);
  pthread_mutex_lock(&mutex);
  int error = 0;  // Stays 0 after a spurious wakeup.
  while (error == 0) error = pthread_cond_timedwait(&condition, &mutex, deadline);
  assert(error == ETIMEDOUT);
  clock_gettime(CLOCK_MONOTONIC, &now);
  assert(now.tv_sec >= deadline->tv_sec && now.tv_sec < deadline->tv_sec + 60);
}
