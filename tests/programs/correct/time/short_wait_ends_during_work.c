// A slice that a worker has used beside a short wait does not end a long one. The worker ends the
// short wait in its final steps.
// bound: 0
// settings: max_switches = 0
#include <semaphore.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t event, finished;
static atomic_int step_count;

static void run_steps(int count) {
  for (int index = 0; index < count; ++index) ++step_count;
}

static void handle_event(void) {
  struct timespec deadline;
  clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_nsec += 1000000;
  sem_timedwait(&event, &deadline);
}

static void do_work(void) {
  run_steps(1050);
  sem_post(&event);
  run_steps(1000);
  sem_post(&finished);
}

int main(void) {
  sem_init(&event, 0, 0);
  sem_init(&finished, 0, 0);
  start_thread(handle_event);
  start_thread(do_work);
  assert(sem_timedwait(&finished, get_deadline(CLOCK_REALTIME)) == 0);
}
