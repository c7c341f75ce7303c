// A read through a stale pointer races with the free, although the block is in use again.
// outcomes: pass data_race use_after_free
#include "test_threads.h"

static int* volatile old_block;
void* volatile new_block;
static atomic_bool is_replaced;
int observed;

static void replace_block(void) {
  free(old_block);  // finding
  new_block = malloc(sizeof(int));
  atomic_store_explicit(&is_replaced, true, memory_order_relaxed);
}

static void read_old_block(void) {
  if (!atomic_load_explicit(&is_replaced, memory_order_relaxed)) return;
  observed = *old_block;  // finding
}

int main(void) {
  old_block = calloc(1, sizeof(int));
  RUN_THREADS(replace_block, read_old_block);
}
