// If no check fails, a race is a bug after a stall of any length.
// outcomes: pass data_race
#include <semaphore.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t finished;
volatile int progress;

static void do_work(void) {
  progress = 1;  // finding
  sem_post(&finished);
}

int main(void) {
  sem_init(&finished, 0, 0);
  start_thread(do_work);
  sem_timedwait(&finished, get_deadline(CLOCK_REALTIME));
  progress = 2;  // finding
}
