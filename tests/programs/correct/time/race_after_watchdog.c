// A race that follows a long stall is a timing assumption if a check then fails.
// outcomes: pass timing_assumption
#include <semaphore.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t finished;
volatile int progress;

static void do_work(void) {
  progress = 1;
  sem_post(&finished);
}

int main(void) {
  sem_init(&finished, 0, 0);
  start_thread(do_work);
  return sem_timedwait(&finished, get_deadline(CLOCK_REALTIME)) == 0 ? 0 : 1 + progress;
}
