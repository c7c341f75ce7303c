// A thread cannot release another thread's read lock, even while it holds a different one.
// outcomes: crash
// bound: 0
// schedule_counts: 1
#include "test_threads.h"

pthread_rwlock_t index_lock = PTHREAD_RWLOCK_INITIALIZER;
pthread_rwlock_t table_lock = PTHREAD_RWLOCK_INITIALIZER;

static void unlock_wrong_lock(void) {
  pthread_rwlock_rdlock(&table_lock);
  pthread_rwlock_unlock(&index_lock);  // finding
}

int main(void) {
  pthread_rwlock_rdlock(&index_lock);
  RUN_THREADS(unlock_wrong_lock);
}
