// A release decrement and an acquire fence order all uses before the free.
#include "test_threads.h"

static struct {
  atomic_int reference_count;
  int payload;
} * object;

static void release_object(void) {
  assert(object->payload == 0);
  if (atomic_fetch_sub_explicit(&object->reference_count, 1, memory_order_release) != 1) return;
  atomic_thread_fence(memory_order_acquire);
  free(object);
}

int main(void) {
  object = calloc(1, sizeof *object);
  object->reference_count = 2;
  RUN_THREADS(release_object, release_object);
}
