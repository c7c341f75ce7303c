// outcomes: pass data_race use_after_free
// Happens-before does not order the second store with the free, which writes no user byte.
#include "test_threads.h"

static atomic_int is_published;
static atomic_int* volatile value;

static void publish_then_store(void) {
  atomic_thread_fence(memory_order_release);
  atomic_store_explicit(&is_published, 1, memory_order_relaxed);
  atomic_store_explicit(value, 1, memory_order_relaxed);
}

static void free_if_published(void) {
  if (atomic_load(&is_published)) free(value);
}

int main(void) {
  value = malloc(sizeof *value);
  RUN_THREADS(publish_then_store, free_if_published);
}
