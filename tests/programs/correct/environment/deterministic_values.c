// Addresses, clocks, IDs and random bytes enter the fingerprint, which is equal in all runs.
// settings: leak_check = false
#include <sched.h>
#include <stdio.h>
#include <sys/random.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

static atomic_long sink;

static void publish_values(void) {
  struct timeval now;
  long random_value;
  void* block = malloc(8);
  gettimeofday(&now, NULL);
  assert(getrandom(&random_value, sizeof random_value, 0) == sizeof random_value);
  sink = (long)&now ^ (long)block ^ (long)&puts ^ (long)pthread_self() ^ now.tv_usec ^ time(NULL) ^
         clock() ^ getpid() ^ getppid() ^ gettid() ^ sched_getcpu() ^ random_value ^ arc4random();
  printf("%ld\n", sysconf(_SC_NPROCESSORS_ONLN));
}

int main(void) { RUN_THREADS(publish_values, publish_values); }
