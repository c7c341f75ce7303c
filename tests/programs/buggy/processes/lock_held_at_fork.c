// Another thread may hold a mutex at the fork, which the child then never gets.
// outcomes: pass deadlock
// minimum_preemptions: 2
#include "test_processes.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void use_mutex(void) {
  pthread_mutex_lock(&mutex);
  pthread_mutex_unlock(&mutex);
}

int main(void) {
  const pthread_t thread = start_thread(use_mutex);
  join_child(start_child(use_mutex));
  join_thread(thread);
}
