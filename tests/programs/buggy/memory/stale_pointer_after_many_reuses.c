// One deviation exposes a stale pointer after any number of reuses, among any number of blocks.
// outcomes: pass use_after_free
// bound: 1
// minimum_preemptions: 1
#include "test_threads.h"

enum { ROW_COUNT = 40, ROUND_COUNT = 8 };
int* volatile rows[ROW_COUNT];
atomic_int round_count;

static void rebuild_rows(void) {
  int* cached_row = NULL;
  while (++round_count <= ROUND_COUNT) {
    cached_row = rows[ROW_COUNT - 1];
    for (int index = 0; index < ROW_COUNT; ++index) free(rows[index]);  // finding
    for (int index = 0; index < ROW_COUNT; ++index) rows[index] = calloc(1, sizeof(int));
  }
  assert(*cached_row == 0);  // finding
}

int main(void) { RUN_THREADS(rebuild_rows); }
