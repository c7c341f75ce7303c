// sem_trywait and sem_timedwait each succeed or fail.
// results: 0 1 2
#include <errno.h>
#include <semaphore.h>

#include "test_deadline.h"
#include "test_result.h"
#include "test_threads.h"

static sem_t semaphore;

static void post_semaphore(void) { sem_post(&semaphore); }

int main(void) {
  sem_init(&semaphore, 0, 0);
  start_thread(post_semaphore);
  if (sem_trywait(&semaphore) == 0) return report_result(0);
  assert(errno == EAGAIN);
  if (sem_timedwait(&semaphore, get_deadline(CLOCK_REALTIME)) == 0) return report_result(1);
  assert(errno == ETIMEDOUT);
  return report_result(2);
}
