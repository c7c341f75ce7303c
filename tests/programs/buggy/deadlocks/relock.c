// A thread locks a normal mutex twice.
// outcomes: deadlock
// schedule_counts: 1 0 0
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

int main(void) {
  pthread_mutex_lock(&mutex);
  pthread_mutex_lock(&mutex);  // finding
}
