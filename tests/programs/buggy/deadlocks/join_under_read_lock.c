// A thread that holds a read lock joins a thread that needs the write lock.
// outcomes: pass deadlock
#include "test_threads.h"

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;

static void hold_write_lock(void) {
  pthread_rwlock_wrlock(&lock);
  pthread_rwlock_unlock(&lock);
}

int main(void) {
  const pthread_t thread = start_thread(hold_write_lock);
  pthread_rwlock_rdlock(&lock);
  join_thread(thread);
}
