// A spinning barrier loads its count again after the increment, so two threads can both act as the
// last arrival. The fix uses the result of the increment.
// Report: https://github.com/ARM-software/synchronization-benchmarks/pull/62
// settings: max_steps = 4000
// outcomes: pass hang
// minimum_preemptions: 2
#include <assert.h>
#include <immintrin.h>
#include <math.h>
#include <pthread.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

enum { THREAD_COUNT = 2, CELL_COUNT = 64, ROUND_COUNT = 2, SPIN_COUNT = 1 };

static unsigned arrival_count;
static unsigned generation;
static double cells[2][CELL_COUNT];

static void wait_at_barrier(void) {
  const unsigned entry_generation = __atomic_load_n(&generation, __ATOMIC_ACQUIRE);
  unsigned count = __sync_add_and_fetch(&arrival_count, 1);
#ifndef FIXED
  count = __atomic_load_n(&arrival_count, __ATOMIC_ACQUIRE);
#endif
  if (count == THREAD_COUNT) {
    __atomic_store_n(&arrival_count, 0, __ATOMIC_RELAXED);
    __sync_add_and_fetch(&generation, 1);
    return;
  }
  for (int spin = 0; __atomic_load_n(&generation, __ATOMIC_ACQUIRE) == entry_generation; ++spin) {
    if (spin < SPIN_COUNT) {
      _mm_pause();
    } else {
      sched_yield();
    }
  }
}

static void* smooth_cells(void* argument) {
  const int thread_index = (int)(intptr_t)argument;
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(thread_index % sysconf(_SC_NPROCESSORS_ONLN), &cpus);
  assert(pthread_setaffinity_np(pthread_self(), sizeof cpus, &cpus) == 0);
  const int share = CELL_COUNT / THREAD_COUNT;
  for (int round = 0; round < ROUND_COUNT; ++round) {
    const double* input = cells[round % 2];
    for (int index = thread_index * share; index < (thread_index + 1) * share; ++index) {
      cells[1 - round % 2][index] =
          (input[(index + CELL_COUNT - 1) % CELL_COUNT] + input[(index + 1) % CELL_COUNT]) / 2;
    }
    wait_at_barrier();
  }
  return NULL;
}

int main(void) {
  cells[0][CELL_COUNT / 2] = 100;
  pthread_t helper;
  pthread_create(&helper, NULL, smooth_cells, (void*)1);
  smooth_cells(NULL);
  pthread_join(helper, NULL);
  double total = 0;
  for (int index = 0; index < CELL_COUNT; ++index) total += cells[ROUND_COUNT % 2][index];
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("total %.3f, peak memory %ld KiB\n", total, usage.ru_maxrss);
  assert(fabs(total - 100) < 1e-9);
}
