// A counting spin that holds a mutex at each poll lets the thread that needs the mutex run.
// bound: 0
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static bool is_ready;

static void wait_until_ready(void) {
  bool is_finished = false;
  for (volatile long count = 0; !is_finished; ++count) {
    pthread_mutex_lock(&mutex);
    is_finished = is_ready;
    pthread_mutex_unlock(&mutex);
  }
}

static void set_ready(void) {
  pthread_mutex_lock(&mutex);
  is_ready = true;
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
