// Two readers can hold a read-write lock at once.
// results: 0 1
#include "test_result.h"
#include "test_threads.h"

static pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
static atomic_int reader_count;
static bool has_overlap;

static void hold_read_lock(void) {
  pthread_rwlock_rdlock(&lock);
  if (++reader_count == 2) has_overlap = true;
  --reader_count;
  pthread_rwlock_unlock(&lock);
}

int main(void) {
  RUN_THREADS(hold_read_lock, hold_read_lock);
  return report_result(has_overlap);
}
