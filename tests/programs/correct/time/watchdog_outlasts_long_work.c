// Neither many steps nor many readings of the clock end a long timed wait.
// bound: 0
#include <semaphore.h>
#include <time.h>

#include "test_threads.h"

static sem_t finished;
atomic_bool should_stop;
static atomic_int item_count;

static void process_items(void) {
  for (int index = 0; index < 5000 && !should_stop; ++index) item_count += time(NULL) != 0;
  sem_post(&finished);
}

int main(void) {
  sem_init(&finished, 0, 0);
  start_thread(process_items);
  assert(sem_timedwait(&finished, &(struct timespec){.tv_sec = time(NULL) + 2}) == 0);
}
