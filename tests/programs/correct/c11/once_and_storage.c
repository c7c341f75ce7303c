// call_once publishes a tss key, whose destructor runs for each thread.
#include <threads.h>

#include "test_threads.h"

static once_flag once = ONCE_FLAG_INIT;
static tss_t key;
static atomic_int destroyed_count;

static void destroy_value(void* value) { ++destroyed_count; }

static void create_key(void) {
  tss_create(&key, destroy_value);
  thrd_yield();
}

static void set_value(void) {
  call_once(&once, create_key);
  tss_set(key, &key);
}

int main(void) {
  RUN_THREADS(set_value, set_value);
  assert(destroyed_count == 2);
}
