// A timed reader runs before or after the writer, or times out.
// results: 0 1 2
#include <errno.h>

#include "test_deadline.h"
#include "test_result.h"
#include "test_threads.h"

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
static int value = 1, observed;

static void write_value(void) {
  pthread_rwlock_wrlock(&lock);
  value = 2;
  pthread_rwlock_unlock(&lock);
}

static void read_value(void) {
  if (pthread_rwlock_timedrdlock(&lock, get_deadline(CLOCK_REALTIME)) == ETIMEDOUT) return;
  observed = value;
  pthread_rwlock_unlock(&lock);
}

int main(void) {
  RUN_THREADS(write_value, read_value);
  return report_result(observed);
}
