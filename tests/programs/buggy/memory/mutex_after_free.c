// A thread locks a mutex in a freed block.
// outcomes: use_after_free
#include "test_threads.h"

pthread_mutex_t* mutex;

static void lock_mutex(void) { pthread_mutex_trylock(mutex); }

int main(void) {
  mutex = malloc(sizeof *mutex);
  pthread_mutex_init(mutex, NULL);
  free(mutex);
  RUN_THREADS(lock_mutex);
}
