// The unlocked test of a plain flag races with its initialization.
// outcomes: data_race
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
bool is_initialized;

static void initialize_once(void) {
  if (is_initialized) return;  // finding
  pthread_mutex_lock(&mutex);
  if (!is_initialized) is_initialized = true;  // finding
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(initialize_once, initialize_once); }
