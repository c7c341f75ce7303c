// An idle follower reads the configuration in each iteration. Main frees it while the follower
// still runs.
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

#ifndef ROUND_COUNT
#define ROUND_COUNT 4
#endif

static atomic_int should_stop;
static atomic_long commit_index, applied_index;
long poll_count;

static void* follow_log(void* argument) {
  const long* max_index = argument;
  while (!should_stop) {
    const long index = commit_index;
    applied_index = index < *max_index ? index : *max_index;
#ifdef CONTROL
    ++poll_count;  // Nothing reads it, but the loop is no longer taken for a spin.
#endif
    usleep(1000);
  }
  return NULL;
}

int main(void) {
  long* max_index = malloc(sizeof(long));
  *max_index = 100;
  pthread_t follower;
  pthread_create(&follower, NULL, follow_log, max_index);
  commit_index = 5;
  for (int round = 0; round < ROUND_COUNT; ++round) usleep(10100);
  const int has_applied = applied_index == 5;
#ifndef FIXED
  if (has_applied) free(max_index);
#endif
  usleep(10000);  // The follower reads the freed block ten times.
  should_stop = 1;
  pthread_join(follower, NULL);
}
