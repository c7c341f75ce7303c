// The stall of an unrelated timer ends a lease. The check passes if only the woken thread sees that
// time.
// outcomes: pass timing_assumption
// bound: 1
#include <semaphore.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t started, never_posted;
static atomic_int request_count;

static void wait_for_timer(void) {
  const struct timespec* deadline = get_deadline(CLOCK_REALTIME);
  sem_post(&started);
  sem_timedwait(&never_posted, deadline);
}

int main(void) {
  sem_init(&started, 0, 0);
  sem_init(&never_posted, 0, 0);
  start_thread(wait_for_timer);
  sem_wait(&started);
  const long expiry_us = read_time_us() + 10000000;
  ++request_count;
  assert(read_time_us() < expiry_us);
}
