// Without an acquire, the reader's seq_cst operations may all precede the writer's.
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_orders.h"

static pthread_mutex_t reader_mutex = PTHREAD_MUTEX_INITIALIZER;
static int payload, flag, read_count;

static void write_payload(void) {
  STORE(payload, 1, SEQ_CST);
  STORE(flag, 1, SEQ_CST);
}

static void read_payload(void) {
  if (!LOAD(flag, RELAXED)) return;
  pthread_mutex_lock(&reader_mutex);
  FETCH_ADD(read_count, 1, SEQ_CST);
  assert(LOAD(payload, SEQ_CST));  // finding
}

int main(void) { RUN_THREADS(write_payload, read_payload); }
