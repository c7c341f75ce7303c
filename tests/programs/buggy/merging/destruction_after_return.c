// outcomes: pass use_after_free
// minimum_preemptions: 1
// The detector sees the access of sem_destroy, but no machine instruction makes it.
#include <semaphore.h>

#include "test_threads.h"

static sem_t* _Atomic shared_semaphore;
atomic_int unrelated;

static void destroy_semaphore(void) {
  sem_t* semaphore = shared_semaphore;
  atomic_load_explicit(&unrelated, memory_order_relaxed);
  if (semaphore != NULL && sem_destroy(semaphore) != 0) abort();  // finding
}

__attribute__((noinline)) static void publish_local_variable(void) {
  sem_t semaphores[512];  // No later frame reaches the first element.
  sem_init(&semaphores[0], 0, 0);
  shared_semaphore = &semaphores[0];
  atomic_store_explicit(&shared_semaphore, NULL, memory_order_relaxed);
}

int main(void) {
  const pthread_t thread = start_thread(destroy_semaphore);
  publish_local_variable();
  join_thread(thread);
}
