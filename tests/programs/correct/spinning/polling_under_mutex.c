// A loop that locks a mutex to read a plain flag is a spin.
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static bool is_ready;

static void wait_until_ready(void) {
  for (bool is_done = false; !is_done;) {
    pthread_mutex_lock(&mutex);
    is_done = is_ready;
    pthread_mutex_unlock(&mutex);
  }
}

static void set_ready(void) {
  pthread_mutex_lock(&mutex);
  is_ready = true;
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
