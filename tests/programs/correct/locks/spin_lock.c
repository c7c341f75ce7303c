// A POSIX spin lock excludes and orders.
#include <errno.h>

#include "test_threads.h"

static pthread_spinlock_t lock;
static int counter;

static void increment_counter(void) {
  if (pthread_spin_trylock(&lock) == EBUSY) pthread_spin_lock(&lock);
  ++counter;
  pthread_spin_unlock(&lock);
}

int main(void) {
  pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE);
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
