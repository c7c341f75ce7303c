// 128 threads are alive at once, each waiting for the next.
// schedule_counts: 1 0 0
#include "test_threads.h"

static atomic_int thread_count;

static void extend_chain(void) {
  if (++thread_count < 128) RUN_THREADS(extend_chain);
}

int main(void) {
  RUN_THREADS(extend_chain);
  assert(thread_count == 128);
}
