// Each iteration of the scan is long enough to be a divisible segment. It reads new memory, so it
// is no iteration of a waiting loop, and keeps its switch point.
// bound: 1
// outcomes: pass assertion
#include <sched.h>
#include <string.h>

#include "test_threads.h"

enum { kRowCount = 160, kFailingRow = 100, kTableSize = 1 << 19 };

static volatile int rows[kRowCount];
static char tables[2][kTableSize];
static char* volatile table = tables[0];
static atomic_bool is_cancelled;

static void cancel_scan(void) { is_cancelled = true; }

int main(void) {
  const pthread_t thread = start_thread(cancel_scan);
  int row = 0;
  for (; row < kRowCount && !is_cancelled; ++row) {
    const int difference = rows[row] + memcmp(table, tables[1], kTableSize);
    void* volatile block = malloc(1);  // If the segment is divided, this call ends a part.
    free(block);
    if (difference != rows[0]) abort();
  }
  sched_yield();
  join_thread(thread);
  assert(row != kFailingRow);  // finding
}
