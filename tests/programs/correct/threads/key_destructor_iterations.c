// A destructor that sets its key again runs again.
#include "test_threads.h"

static pthread_key_t key;
static int call_count;

static void destroy_value(void* value) {
  if (++call_count < 3) pthread_setspecific(key, value);
}

static void set_value(void) { pthread_setspecific(key, &key); }

int main(void) {
  pthread_key_create(&key, destroy_value);
  RUN_THREADS(set_value);
  assert(call_count == 3);
}
