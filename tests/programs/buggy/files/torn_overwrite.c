// A read sees the new first page and the old second page of an unordered write.
// outcomes: pass assertion
// minimum_preemptions: 1
// bound: 1
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

#include "test_threads.h"

static int file;

static void write_record(char value) {
  char record[200];
  memset(record, value, sizeof record);
  assert(pwrite(file, record, sizeof record, 4000) == sizeof record);
}

static void update_record(void) { write_record('b'); }

static void read_record(void) {
  char record[200];
  assert(pread(file, record, sizeof record, 4000) == sizeof record);
  assert(record[0] == record[95] && record[96] == record[199] && record[199] >= 'a');
  assert(record[95] == record[96]);  // finding
}

int main(void) {
  file = open("records", O_CREAT | O_RDWR, 0600);
  write_record('a');
  RUN_THREADS(update_record, read_record);
}
