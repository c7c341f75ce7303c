// An error path unlocks the mutex a second time.
// outcomes: pass crash
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

static void check_ready(void) {
  pthread_mutex_lock(&mutex);
  if (!is_ready) pthread_mutex_unlock(&mutex);
  pthread_mutex_unlock(&mutex);  // finding
}

int main(void) { RUN_THREADS(set_ready, check_ready); }
