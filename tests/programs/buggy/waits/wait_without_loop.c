// A wait without a predicate loop fails after a spurious wakeup.
// outcomes: pass assertion
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
static bool is_ready;

static void wait_once(void) {
  pthread_mutex_lock(&mutex);
  if (!is_ready) pthread_cond_wait(&condition, &mutex);
  assert(is_ready);  // finding
  pthread_mutex_unlock(&mutex);
}

static void set_ready(void) {
  pthread_mutex_lock(&mutex);
  is_ready = true;
  pthread_cond_signal(&condition);
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(wait_once, set_ready); }
