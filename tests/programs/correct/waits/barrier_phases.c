// A barrier orders its phases and has one serial thread in each.
#include "test_threads.h"

static pthread_barrier_t barrier;
static int values[2], serial_count;

static void run_phases(int index) {
  values[index] = 1;
  if (pthread_barrier_wait(&barrier) == PTHREAD_BARRIER_SERIAL_THREAD) ++serial_count;
  assert(values[1 - index] == 1);
  if (pthread_barrier_wait(&barrier) == PTHREAD_BARRIER_SERIAL_THREAD) ++serial_count;
  values[index] = 2;
}

static void run_first(void) { run_phases(0); }

static void run_second(void) { run_phases(1); }

int main(void) {
  pthread_barrier_init(&barrier, NULL, 2);
  RUN_THREADS(run_first, run_second);
  assert(serial_count == 2);
}
