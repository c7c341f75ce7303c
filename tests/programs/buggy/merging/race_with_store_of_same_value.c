// outcomes: pass data_race
// A relaxed store after a release fence has the fence's time, so the race is found only if the
// plain read comes first. The store changes no byte.
#include "test_threads.h"

static atomic_int is_published;
int value;
static volatile int result;

static void publish_then_store(void) {
  atomic_thread_fence(memory_order_release);
  atomic_store_explicit(&is_published, 1, memory_order_relaxed);
  __atomic_store_n(&value, 0, __ATOMIC_RELAXED);  // finding
}

static void read_if_published(void) {
  if (atomic_load(&is_published)) result = value;  // finding
}

int main(void) { RUN_THREADS(publish_then_store, read_if_published); }
