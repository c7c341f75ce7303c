// The mutex lacks PTHREAD_PROCESS_SHARED, so an unlock cannot wake a waiter in the other process.
// outcomes: pass crash
// minimum_preemptions: 1
#include "test_processes.h"

static pthread_mutex_t* mutex;

static void use_mutex(void) {
  pthread_mutex_lock(mutex);
  assert(pthread_mutex_unlock(mutex) == 0);  // finding
}

int main(void) {
  mutex = map_shared_memory(sizeof *mutex);
  pthread_mutex_init(mutex, NULL);
  const pid_t child = start_child(use_mutex);
  use_mutex();
  join_child(child);
}
