// The predicate changes without the mutex, so the signal can precede the wait.
// outcomes: pass deadlock
// minimum_preemptions: 1
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static atomic_bool is_ready;

static void wait_until_ready(void) {
  pthread_mutex_lock(&mutex);
  while (!is_ready) pthread_cond_wait(&condition, &mutex);
  pthread_mutex_unlock(&mutex);
}

static void set_ready(void) {
  is_ready = true;
  pthread_cond_signal(&condition);
}

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
