// The producer posts only if it sees a waiter.
// outcomes: pass deadlock
#include <semaphore.h>

#include "test_threads.h"

static sem_t semaphore;
static atomic_bool has_waiter;

static void wait_for_post(void) {
  has_waiter = true;
  sem_wait(&semaphore);
}

static void post_to_waiter(void) {
  if (has_waiter) sem_post(&semaphore);
}

int main(void) {
  sem_init(&semaphore, 0, 0);
  RUN_THREADS(wait_for_post, post_to_waiter);
}
