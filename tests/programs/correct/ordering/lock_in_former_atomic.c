// A spin lock reuses the upper half of an atomic. Splitting the atomic's cell must keep the lock's
// clock.
#include <stdint.h>

#include "test_threads.h"

static union {
  uint64_t word;
  struct {
    uint32_t count;
    pthread_spinlock_t lock;
  };
} object;
static int protected_count;

static void increment_counts(void) {
  pthread_spin_lock(&object.lock);
  ++protected_count;
  pthread_spin_unlock(&object.lock);
  __atomic_fetch_add(&object.count, 1, __ATOMIC_RELAXED);
}

int main(void) {
  __atomic_store_n(&object.word, 0, __ATOMIC_RELAXED);
  pthread_spin_init(&object.lock, PTHREAD_PROCESS_PRIVATE);
  RUN_THREADS(increment_counts, increment_counts);
  assert(protected_count == 2);
}
