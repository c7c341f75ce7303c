// pthread_once blocks other callers until the initializer has returned.
#include "test_threads.h"

static pthread_once_t once = PTHREAD_ONCE_INIT;
static atomic_int call_count;
static int value;

static void initialize_value(void) { value = ++call_count; }

static void read_value(void) {
  pthread_once(&once, initialize_value);
  assert(value == 1);
}

int main(void) { RUN_THREADS(read_value, read_value); }
