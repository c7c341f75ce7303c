// A relayed relaxed store shows that a write has returned only if it follows that write.
// outcomes: pass assertion
// bound: 1
#include <fcntl.h>
#include <unistd.h>

#include "test_threads.h"

enum { kRecordSize = 5000 };
static int file;
static atomic_long written_size, relayed_size;

static void append_record(void) {
  static const char record[kRecordSize];
#ifndef FIXED
  atomic_store_explicit(&written_size, kRecordSize, memory_order_relaxed);
#endif
  if (pwrite(file, record, kRecordSize, 0) < 0) abort();
#ifdef FIXED
  atomic_store_explicit(&written_size, kRecordSize, memory_order_relaxed);
#endif
}

static void relay_size(void) {
  const long size = atomic_load_explicit(&written_size, memory_order_relaxed);
  atomic_store_explicit(&relayed_size, size, memory_order_relaxed);
}

static void read_record(void) {
  char record[kRecordSize];
  const long size = atomic_load_explicit(&relayed_size, memory_order_relaxed);
  assert(pread(file, record, size, 0) % kRecordSize == 0);  // finding
}

int main(void) {
  file = open("/tmp", O_RDWR | O_TMPFILE, 0600);
  RUN_THREADS(append_record, relay_size, read_record);
}
