// A thread reads back the affinity and the nice value that it inherited or set.
#include <sched.h>
#include <sys/resource.h>

#include "test_threads.h"

static void check_attributes(void) {
  cpu_set_t cpus;
  assert(pthread_getaffinity_np(pthread_self(), sizeof cpus, &cpus) == 0);
  assert(CPU_COUNT(&cpus) == 1 && sched_getcpu() == 5 && getpriority(PRIO_PROCESS, 0) == 4);
}

int main(void) {
  cpu_set_t cpus = {0};
  CPU_SET(5, &cpus);
  assert(sched_setaffinity(0, sizeof cpus, &cpus) == 0 && setpriority(PRIO_PROCESS, 0, 4) == 0);
  RUN_THREADS(check_attributes);
  check_attributes();
}
