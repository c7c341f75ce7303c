// Each thread generates a payload from a seed and regenerates it to verify it. The state of rand is
// shared.
#include <assert.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>

#ifndef ROUND_COUNT
#define ROUND_COUNT 1
#endif

static int generate_payload(unsigned seed) {
#ifdef FIXED
  return rand_r(&seed);
#else
  srand(seed);
#ifdef CONTROL
  sched_yield();
#endif
  return rand();
#endif
}

static void* verify_payloads(void* seed) {
  for (int round = 0; round < ROUND_COUNT; ++round)
    assert(generate_payload((long)seed) == generate_payload((long)seed));
  return NULL;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, verify_payloads, (void*)1);
  verify_payloads((void*)2);
  pthread_join(thread, NULL);
}
