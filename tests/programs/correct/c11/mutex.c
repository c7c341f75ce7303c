// C11 threads and mutexes have the steps of their POSIX counterparts.
// schedule_counts: 3 9 13
#include <threads.h>

#include "test_threads.h"

static mtx_t mutex;
static int counter;

static int increment_counter(void* argument) {
  mtx_lock(&mutex);
  const int value = ++counter;
  mtx_unlock(&mutex);
  if (value == 1) thrd_exit(-1);
  return value;
}

int main(void) {
  thrd_t threads[2];
  int results[2];
  mtx_init(&mutex, mtx_plain);
  for (int index = 0; index < 2; ++index) thrd_create(&threads[index], increment_counter, NULL);
  for (int index = 0; index < 2; ++index) thrd_join(threads[index], &results[index]);
  assert(results[0] * results[1] == -2);
}
