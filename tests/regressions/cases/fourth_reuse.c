// A cache identifies a buffer by its address. The client allocates WARM_UP_COUNT buffers that
// it keeps, and then one that may have the address which main has freed. -DFIXED clears the cache.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>

#ifndef WARM_UP_COUNT
#define WARM_UP_COUNT 3
#endif

static _Atomic uintptr_t cached_address;
static void* _Atomic kept_buffers[WARM_UP_COUNT + 1];
static pthread_barrier_t barrier;

static void* run_client(void* unused) {
  pthread_barrier_wait(&barrier);
  for (int index = 0; index <= WARM_UP_COUNT; ++index) kept_buffers[index] = malloc(64);
  assert((uintptr_t)kept_buffers[WARM_UP_COUNT] != cached_address);
  return unused;
}

int main(void) {
  pthread_t client;
  pthread_barrier_init(&barrier, NULL, 2);
  pthread_create(&client, NULL, run_client, NULL);
  void* buffer = malloc(64);
  cached_address = (uintptr_t)buffer;
  free(buffer);
#ifdef FIXED
  cached_address = 0;
#endif
  pthread_barrier_wait(&barrier);
  pthread_join(client, NULL);
}
