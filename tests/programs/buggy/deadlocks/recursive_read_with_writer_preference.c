// With writer preference, a second read lock waits behind a writer that waits for the first.
// outcomes: pass deadlock
#include "test_threads.h"

static pthread_rwlock_t lock = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;

static void read_recursively(void) {
  pthread_rwlock_rdlock(&lock);
  pthread_rwlock_rdlock(&lock);
  pthread_rwlock_unlock(&lock);
  pthread_rwlock_unlock(&lock);
}

static void hold_write_lock(void) {
  pthread_rwlock_wrlock(&lock);
  pthread_rwlock_unlock(&lock);
}

int main(void) { RUN_THREADS(read_recursively, hold_write_lock); }
