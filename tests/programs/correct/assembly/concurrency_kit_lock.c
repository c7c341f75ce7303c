// Concurrency Kit's spin lock uses atomic instructions in inline assembly.
#include <ck_spinlock.h>

#include "test_threads.h"

static ck_spinlock_t lock = CK_SPINLOCK_INITIALIZER;
static int counter;

static void increment_counter(void) {
  ck_spinlock_lock(&lock);
  ++counter;
  ck_spinlock_unlock(&lock);
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
