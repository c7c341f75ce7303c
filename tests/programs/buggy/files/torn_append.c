// A reader follows a log, and assumes that each record appears at once.
// outcomes: pass assertion
// minimum_preemptions: 1
// bound: 1
#include <fcntl.h>
#include <unistd.h>

#include "test_threads.h"

static int file;

static void append_record(void) {
  static const char record[6000];
  assert(write(file, record, sizeof record) == sizeof record);
}

static void read_record(void) {
  char record[6000];
  const ssize_t size = pread(file, record, sizeof record, 0);
  assert(size == 0 || size == 4096 || size == sizeof record);
  assert(size != 4096);  // finding
}

int main(void) {
  file = open("records", O_CREAT | O_RDWR | O_APPEND, 0600);
  RUN_THREADS(append_record, read_record);
}
