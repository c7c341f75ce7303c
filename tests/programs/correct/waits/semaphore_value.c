// sem_getvalue observes each intermediate value.
// results: 0 1 2
#include <semaphore.h>

#include "test_result.h"
#include "test_threads.h"

static sem_t semaphore;

static void post_twice(void) {
  sem_post(&semaphore);
  sem_post(&semaphore);
}

int main(void) {
  int value;
  sem_init(&semaphore, 0, 0);
  start_thread(post_twice);
  sem_getvalue(&semaphore, &value);
  return report_result(value);
}
