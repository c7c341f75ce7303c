// A timeout that only a long stall can cause is a timing assumption, and no bug. Main can time out
// before the thread's start and before its post.
// bound: 1
// outcomes: pass timing_assumption
// schedule_counts: 1 2
#include <semaphore.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t finished;

static void post_semaphore(void) { sem_post(&finished); }

int main(void) {
  sem_init(&finished, 0, 0);
  const pthread_t thread = start_thread(post_semaphore);
  assert(sem_timedwait(&finished, get_deadline(CLOCK_REALTIME)) == 0);
  join_thread(thread);
}
