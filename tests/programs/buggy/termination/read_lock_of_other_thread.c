// A thread unlocks a read lock that main holds.
// outcomes: crash
#include "test_threads.h"

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;

static void release_lock(void) {
  pthread_rwlock_unlock(&lock);  // finding
}

int main(void) {
  pthread_rwlock_rdlock(&lock);
  RUN_THREADS(release_lock);
}
