// Destructors of thread-specific data are scheduled, and end before the join.
// The steps give 3, 5 and 7 schedules. In the others, one thread reuses the block of the other.
// schedule_counts: 3 8 9
#include "test_threads.h"

static pthread_key_t key;
static atomic_int counter;

static void destroy_value(void* value) {
  ++counter;
  free(value);
}

static void set_value(void) {
  assert(pthread_getspecific(key) == NULL);
  pthread_setspecific(key, malloc(8));
}

int main(void) {
  pthread_key_create(&key, destroy_value);
  RUN_THREADS(set_value, set_value);
  assert(counter == 2);
}
