// A timeout ends at its deadline among sleeps, and while another thread only yields.
// Only ineffective sleeps, which stall that thread for over an hour, fail the assertion.
// outcomes: pass timing_assumption
// settings: max_steps = 40000
#include <sched.h>
#include <semaphore.h>
#include <unistd.h>

#include "test_deadline.h"
#include "test_threads.h"

sem_t never_posted;
atomic_int timeout_count;
int yield_count;

static void count_timeouts(void) {
  for (int index = 0; index < 2; ++index) {
    sem_timedwait(&never_posted, get_deadline(CLOCK_REALTIME));
    ++timeout_count;
  }
}

int main(void) {
  sem_init(&never_posted, 0, 0);
  const pthread_t thread = start_thread(count_timeouts);
  for (int minute = 0; timeout_count == 0; ++minute) {
    assert(minute < 80);
    sleep(60);
  }
  for (; timeout_count == 1; ++yield_count) sched_yield();
  join_thread(thread);
}
