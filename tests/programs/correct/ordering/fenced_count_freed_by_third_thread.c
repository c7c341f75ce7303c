// The last of three owners of a reference count with fences passes the object to main to free it.
// bound: 1
// settings: max_switches = 3
#include <semaphore.h>

#include "test_threads.h"

static atomic_int* volatile reference_count;
static sem_t is_unused;

static void release_reference(void) {
  atomic_int* count = reference_count;
  atomic_thread_fence(memory_order_release);
  if (atomic_fetch_sub_explicit(count, 1, memory_order_relaxed) != 1) return;
  atomic_thread_fence(memory_order_acquire);
  sem_post(&is_unused);
}

int main(void) {
  reference_count = malloc(sizeof *reference_count);
  atomic_init(reference_count, 3);
  for (int index = 0; index < 3; ++index) start_thread(release_reference);
  sem_wait(&is_unused);
  free(reference_count);
}
