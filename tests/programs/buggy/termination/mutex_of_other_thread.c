// A thread unlocks a normal mutex that main holds.
// outcomes: crash
#include "test_threads.h"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void release_lock(void) {
  pthread_mutex_unlock(&lock);  // finding
}

int main(void) {
  pthread_mutex_lock(&lock);
  RUN_THREADS(release_lock);
}
