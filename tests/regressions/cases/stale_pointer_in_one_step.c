// A block is allocated, freed and reused with no visible operation between, and the stale
// pointer is then written. -DCONTROL adds a visible operation before the free.
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>

static int* volatile cached_entry;
static int* volatile new_entry;

static void* run_worker(void* unused) {
  cached_entry = malloc(sizeof(int));
#ifdef CONTROL
  sched_yield();
#endif
  free(cached_entry);
  new_entry = malloc(sizeof(int));
#ifdef FIXED
  cached_entry = new_entry;
#endif
  *cached_entry = 1;
  free(new_entry);
  return unused;
}

int main(void) {
  pthread_t worker;
  pthread_create(&worker, NULL, run_worker, NULL);
  pthread_join(worker, NULL);
}
