// Destructors of thread-specific data are scheduled, and end before the join.
// schedule_counts: 3 5 7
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
