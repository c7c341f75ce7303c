// A step that polls the clock past a timeout stalls the thread that could have prevented it.
// bound: 0
// outcomes: pass timing_assumption
#include <semaphore.h>
#include <time.h>

#include "test_threads.h"

static sem_t finished;

static void poll_clock(void) {
  for (const time_t start = time(NULL); time(NULL) < start + 3;) {
  }
}

static void post_semaphore(void) { sem_post(&finished); }

int main(void) {
  sem_init(&finished, 0, 0);
  start_thread(poll_clock);
  start_thread(post_semaphore);
  assert(sem_timedwait(&finished, &(struct timespec){.tv_sec = time(NULL) + 2}) == 0);
}
