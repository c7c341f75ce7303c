// A waiter polls two flags 10,000 times and then blocks without checking them again.
// bound: 1
// outcomes: pass deadlock
// minimum_preemptions: 1
#include <semaphore.h>

#include "test_threads.h"

static atomic_bool is_ready, is_closed, has_waiter;
static sem_t wakeup;

static void wait_until_ready(void) {
  for (int attempt = 0; attempt < 10000; ++attempt) {
    if (is_closed || is_ready) return;
  }
  has_waiter = true;
  sem_wait(&wakeup);  // finding
}

static void set_ready(void) {
  is_ready = true;
  if (has_waiter) sem_post(&wakeup);
}

int main(void) { RUN_THREADS(wait_until_ready, set_ready); }
