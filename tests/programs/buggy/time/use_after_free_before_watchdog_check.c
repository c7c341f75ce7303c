// A memory error before the first failed check is a bug, although that check is a timing
// assumption.
// bound: 1
// outcomes: pass timing_assumption
// minimum_preemptions: 1
#include <semaphore.h>
#include <stdlib.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t finished;
volatile int* volatile request;

static void post_semaphore(void) { sem_post(&finished); }

int main(void) {
  sem_init(&finished, 0, 0);
  request = malloc(sizeof *request);
  start_thread(post_semaphore);
  const int result = sem_timedwait(&finished, get_deadline(CLOCK_REALTIME));
  if (result != 0) free((void*)request);
  *request = 1;
  assert(result == 0);
}
