// Neither a read of other bytes nor an fstat that sees no change orders the reader after a write.
// outcomes: pass data_race
// bound: 1
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "test_threads.h"

static int file, value;
static atomic_bool is_written;

static void write_byte(void) {
  value = 1;  // finding
  assert(pwrite(file, "x", 1, 1) == 1);
  atomic_store_explicit(&is_written, true, memory_order_relaxed);
}

static void read_other_byte(void) {
  if (!atomic_load_explicit(&is_written, memory_order_relaxed)) return;
  char byte;
  struct stat status;
  assert(pread(file, &byte, 1, 0) == 1 && fstat(file, &status) == 0);
  assert(value == 1);  // finding
}

int main(void) {
  file = open("table", O_CREAT | O_RDWR, 0600);
  assert(write(file, "ab", 2) == 2);
  RUN_THREADS(write_byte, read_other_byte);
}
