// The guard of a local static and a mutex are taken in opposite orders.
// outcomes: pass deadlock
#include "test_threads.h"

pthread_mutex_t mutex = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP;

int compute_value() {
  pthread_mutex_lock(&mutex);
  return pthread_mutex_unlock(&mutex);
}

void initialize_value() { static int value = compute_value(); }

void initialize_under_mutex() {
  pthread_mutex_lock(&mutex);
  initialize_value();
  pthread_mutex_unlock(&mutex);
}

int main() { RUN_THREADS(initialize_value, initialize_under_mutex); }
