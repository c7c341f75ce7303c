// The result of a timed wait is ignored.
// settings: max_stall = "unlimited"
// outcomes: pass assertion
#include <semaphore.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t semaphore;
static atomic_bool is_ready;

static void set_ready(void) {
  is_ready = true;
  sem_post(&semaphore);
}

int main(void) {
  sem_init(&semaphore, 0, 0);
  start_thread(set_ready);
  sem_timedwait(&semaphore, get_deadline(CLOCK_REALTIME));
  assert(is_ready);  // finding
}
