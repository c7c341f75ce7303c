// A worker takes a spin lock in each iteration until main stops it. Main takes the lock once.
#include <pthread.h>
#include <stdatomic.h>

static atomic_flag lock = ATOMIC_FLAG_INIT;
static atomic_int should_stop;
static atomic_long term, commit_index;
long checksum;

static void acquire_lock(void) {
  while (atomic_flag_test_and_set(&lock)) {
  }
}

static void* sample_state(void* unused) {
  while (!should_stop) {
    acquire_lock();
#ifdef FIXED  // Two polls per iteration instead of three.
    checksum += 1 + term;
#else
    checksum += 1 + term + commit_index;
#endif
    atomic_flag_clear(&lock);
  }
  return unused;
}

int main(void) {
  pthread_t worker;
  pthread_create(&worker, NULL, sample_state, NULL);
  acquire_lock();
  ++term;
  atomic_flag_clear(&lock);
  should_stop = 1;
  pthread_join(worker, NULL);
}
