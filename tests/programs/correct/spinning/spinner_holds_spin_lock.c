// The poller's state first repeats while it holds the lock for which the other thread spins.
#include "test_threads.h"

atomic_flag lock = ATOMIC_FLAG_INIT;
bool is_set;

static void acquire_lock(void) {
  while (atomic_flag_test_and_set(&lock)) {
  }
}

static void poll_flag(void) {
  acquire_lock();
  while (!is_set) {
    atomic_flag_clear(&lock);
    acquire_lock();
  }
  atomic_flag_clear(&lock);
}

static void set_flag(void) {
  acquire_lock();
  is_set = true;
  atomic_flag_clear(&lock);
}

int main(void) { RUN_THREADS(poll_flag, set_flag); }
