// A sleeping poller holds the mutex that the other thread needs.
// outcomes: pass hang
#include <unistd.h>

#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static atomic_bool is_ready;

static void set_ready(void) {
  pthread_mutex_lock(&mutex);
  is_ready = true;
  pthread_mutex_unlock(&mutex);
}

static void wait_until_ready(void) {
  pthread_mutex_lock(&mutex);
  while (!is_ready) usleep(1000);
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(set_ready, wait_until_ready); }
