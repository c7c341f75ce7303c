// The bug needs a wait that outlasts 100 sleeps.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 0
#include <semaphore.h>
#include <unistd.h>

#include "test_deadline.h"
#include "test_threads.h"

sem_t finished;
int item_count;

static void process_items(void) {
  for (int index = 0; index < 100; ++index) {
    usleep(1000);
    if (index != 0) ++item_count;
  }
  sem_post(&finished);
}

int main(void) {
  sem_init(&finished, 0, 0);
  const pthread_t thread = start_thread(process_items);
  if (sem_timedwait(&finished, get_deadline(CLOCK_REALTIME)) == 0) {
    assert(item_count == 100);  // finding
  }
  join_thread(thread);
}
