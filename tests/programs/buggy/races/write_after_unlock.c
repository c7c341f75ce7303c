// A write that follows the unlock is outside the critical section, although in the same step.
// outcomes: pass data_race
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
int value;

static void write_outside(void) {
  pthread_mutex_lock(&mutex);
  pthread_mutex_unlock(&mutex);
  value = 1;  // finding
}

static void write_inside(void) {
  pthread_mutex_lock(&mutex);
  value = 2;  // finding
  pthread_mutex_unlock(&mutex);
}

int main(void) { RUN_THREADS(write_outside, write_inside); }
