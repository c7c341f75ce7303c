// A thread unlocks a spin lock that main holds.
// outcomes: crash
#include "test_threads.h"

static pthread_spinlock_t lock;

static void release_lock(void) {
  pthread_spin_unlock(&lock);  // finding
}

int main(void) {
  pthread_spin_init(&lock, PTHREAD_PROCESS_PRIVATE);
  pthread_spin_lock(&lock);
  RUN_THREADS(release_lock);
}
