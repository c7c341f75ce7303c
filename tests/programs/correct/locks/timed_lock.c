// pthread_mutex_timedlock succeeds or times out.
// results: 1 2
#include <errno.h>

#include "test_deadline.h"
#include "test_result.h"
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int counter;

static void try_increment(void) {
  if (pthread_mutex_timedlock(&mutex, get_deadline(CLOCK_REALTIME)) == ETIMEDOUT) return;
  ++counter;
  pthread_mutex_unlock(&mutex);
}

int main(void) {
  RUN_THREADS(try_increment, try_increment);
  return report_result(counter);
}
