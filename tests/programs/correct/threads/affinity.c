// A thread can be pinned to a CPU that the process may use.
#include <sched.h>

#include "test_threads.h"

static void pin_thread(void) {
  cpu_set_t cpus;
  assert(sched_getaffinity(0, sizeof cpus, &cpus) == 0);
  int cpu = CPU_SETSIZE - 1;
  while (!CPU_ISSET(cpu, &cpus)) --cpu;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  assert(pthread_setaffinity_np(pthread_self(), sizeof cpus, &cpus) == 0);
}

int main(void) { RUN_THREADS(pin_thread, pin_thread); }
