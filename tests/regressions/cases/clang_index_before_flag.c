// One preemption gives index 4 in a member array of 4 that is not the last member. Build it with
// HEDDLE_CC=clang. -DFLAG_TYPE=int is the control, whose bug is reported. -DFIXED reduces the
// index.
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdlib.h>

#ifndef FLAG_TYPE
#define FLAG_TYPE bool
#endif

struct Ring {
  atomic_int tail;
  int slots[4];
  FLAG_TYPE is_closed;
};

static void* push_value(void* argument) {
  struct Ring* ring = argument;
  int index = ring->tail++;
  if (index == 3) ring->tail = 0;
#ifdef FIXED
  index %= 4;
#endif
  ring->slots[index] = 1;
  return NULL;
}

int main(void) {
  struct Ring* ring = calloc(1, sizeof *ring);
  ring->tail = 3;
  pthread_t producer;
  pthread_create(&producer, NULL, push_value, ring);
  push_value(ring);
  pthread_join(producer, NULL);
  free(ring);
}
