// A thread synchronizes with each initialization of a once object that is reset and used again.
// bound: 1
#include "test_threads.h"

static pthread_once_t once = PTHREAD_ONCE_INIT;
static pthread_barrier_t barrier;
static int value;

static void initialize_value(void) { ++value; }

static void read_values(void) {
  for (int round = 1; round <= 2; ++round) {
    pthread_once(&once, initialize_value);
    pthread_once(&once, initialize_value);
    assert(value == round);
    if (round == 2) return;
    if (pthread_barrier_wait(&barrier) != 0) once = PTHREAD_ONCE_INIT;
    pthread_barrier_wait(&barrier);
  }
}

int main(void) {
  pthread_barrier_init(&barrier, NULL, 2);
  RUN_THREADS(read_values, read_values);
}
