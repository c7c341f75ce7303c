// A thread that is still blocked at process exit is not a deadlock.
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void lock_mutex(void) { pthread_mutex_lock(&mutex); }

int main(void) {
  lock_mutex();
  start_thread(lock_mutex);
}
