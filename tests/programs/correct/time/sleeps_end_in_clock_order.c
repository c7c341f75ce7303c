// Without a stall, sleeps and timeouts end in the order of their deadlines.
// bound: 0
#include <semaphore.h>
#include <unistd.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t never_posted;
static atomic_int wakeup_count;

static void sleep_two_hours(void) {
  sleep(7200);
  assert(wakeup_count++ == 2);
}

static void wait_one_hour(void) {
  sem_timedwait(&never_posted, get_deadline(CLOCK_REALTIME));
  assert(wakeup_count++ == 1);
}

static void sleep_one_millisecond(void) {
  usleep(1000);
  assert(wakeup_count++ == 0);
}

int main(void) {
  sem_init(&never_posted, 0, 0);
  RUN_THREADS(sleep_two_hours, wait_one_hour, sleep_one_millisecond);
}
