// Read locks do not order their holders.
// outcomes: data_race
#include "test_threads.h"

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
int counter;

static void increment_counter(void) {
  pthread_rwlock_rdlock(&lock);
  ++counter;  // finding
  pthread_rwlock_unlock(&lock);
}

int main(void) { RUN_THREADS(increment_counter, increment_counter); }
