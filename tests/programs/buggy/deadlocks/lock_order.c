// Two threads take two mutexes in opposite orders.
// outcomes: pass deadlock
// minimum_preemptions: 1
#include "test_threads.h"

static pthread_mutex_t mutexes[2] = {PTHREAD_MUTEX_INITIALIZER, PTHREAD_MUTEX_INITIALIZER};

static void lock_both(int first) {
  pthread_mutex_lock(&mutexes[first]);
  pthread_mutex_lock(&mutexes[1 - first]);
  pthread_mutex_unlock(&mutexes[1 - first]);
  pthread_mutex_unlock(&mutexes[first]);
}

static void lock_forward(void) { lock_both(0); }

static void lock_backward(void) { lock_both(1); }

int main(void) { RUN_THREADS(lock_forward, lock_backward); }
