// A thread reports its start before it copies its argument. The read is in the step of that report,
// so it precedes the return in every schedule, and pthread_join's frames then cover the argument.
// outcomes: use_after_free
#include <semaphore.h>

#include "test_threads.h"

sem_t started;
int observed;

static void* read_argument(void* argument) {
  sem_post(&started);
  observed = *(int*)argument;  // finding
  return NULL;
}

__attribute__((noinline)) static pthread_t start_reader(int argument) {
  pthread_t thread;
  pthread_create(&thread, NULL, read_argument, &argument);
  sem_wait(&started);
  return thread;
}

int main(void) {
  sem_init(&started, 0, 0);
  pthread_join(start_reader(1), NULL);
}
