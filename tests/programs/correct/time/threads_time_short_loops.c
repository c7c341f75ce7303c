// Each thread takes 12 readings, as in the calibration of a spin. Together they take no second.
// settings: max_switches = 0
// bound: 0
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <time.h>

enum { kThreadCount = 4 };

atomic_int probed_word;

void* time_probes(void* argument) {
  for (int index = 0; index < 12; ++index) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    atomic_load(&probed_word);
  }
  return argument;
}

int main(void) {
  struct timespec start, end;
  clock_gettime(CLOCK_MONOTONIC, &start);
  pthread_t threads[kThreadCount];
  for (int index = 0; index < kThreadCount; ++index)
    pthread_create(&threads[index], NULL, time_probes, NULL);
  for (int index = 0; index < kThreadCount; ++index) pthread_join(threads[index], NULL);
  clock_gettime(CLOCK_MONOTONIC, &end);
  assert((end.tv_sec - start.tv_sec) * 1000000000L + end.tv_nsec - start.tv_nsec < 100000000);
}
