// A loop of pthread_mutex_trylock is a spin.
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int counter;

static void increment_counter(void) {
  while (pthread_mutex_trylock(&mutex) != 0) {
  }
  ++counter;
  pthread_mutex_unlock(&mutex);
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
