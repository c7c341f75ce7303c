// A wait of an hour can outlast a thread that polls the clock for a millisecond.
// results: 0 1
// bound: 1
#include <semaphore.h>

#include "test_deadline.h"
#include "test_result.h"
#include "test_threads.h"

sem_t finished;

static void simulate_work(void) {
  for (const clock_t start = clock(); clock() - start < CLOCKS_PER_SEC / 1000;) sched_yield();
  sem_post(&finished);
}

int main(void) {
  sem_init(&finished, 0, 0);
  const pthread_t thread = start_thread(simulate_work);
  const bool is_woken = sem_timedwait(&finished, get_deadline(CLOCK_REALTIME)) == 0;
  join_thread(thread);
  return report_result(is_woken);
}
