// calloc writes its zeros, also if the block is new.
// outcomes: pass data_race
#include "test_threads.h"

int* _Atomic published;

static void publish_table(void) {
  int* table = calloc(16, sizeof(int));  // finding
  atomic_store_explicit(&published, table, memory_order_relaxed);
}

static void read_table(void) {
  const int* table = atomic_load_explicit(&published, memory_order_relaxed);
  if (table != NULL) assert(table[3] == 0);  // finding
}

int main(void) { RUN_THREADS(publish_table, read_table); }
