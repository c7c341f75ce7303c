// A stress test yields inside its critical section. Main takes the lock once.
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>

static atomic_flag lock = ATOMIC_FLAG_INIT;
static atomic_int should_stop;
long append_count;

static void* append_entries(void* unused) {
  while (!should_stop) {
    while (atomic_flag_test_and_set(&lock)) {
    }
    ++append_count;
#ifndef FIXED
    sched_yield();
#endif
    atomic_flag_clear(&lock);
  }
  return unused;
}

int main(void) {
  pthread_t worker;
  pthread_create(&worker, NULL, append_entries, NULL);
  while (atomic_flag_test_and_set(&lock)) {
  }
  should_stop = 1;
  atomic_flag_clear(&lock);
  pthread_join(worker, NULL);
}
