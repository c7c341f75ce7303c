// Deferred cancellation ends a condition wait and runs the cleanup handler with the mutex held.
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
static pthread_cond_t condition = PTHREAD_COND_INITIALIZER;

static void unlock_mutex(void* argument) { assert(pthread_mutex_unlock(&mutex) == 0); }

static void wait_forever(void) {
  pthread_mutex_lock(&mutex);
  pthread_cleanup_push(unlock_mutex, NULL);
  for (;;) pthread_cond_wait(&condition, &mutex);
  pthread_cleanup_pop(0);
}

int main(void) {
  void* result;
  const pthread_t thread = start_thread(wait_forever);
  pthread_cancel(thread);
  pthread_join(thread, &result);
  assert(result == PTHREAD_CANCELED);
  assert(pthread_mutex_trylock(&mutex) == 0);
}
