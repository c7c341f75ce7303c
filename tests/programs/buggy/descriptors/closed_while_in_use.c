// A thread closes the log while another appends to it, and the record goes to the file that gets
// the descriptor next.
// outcomes: pass assertion data_race
// minimum_preemptions: 0
#include <fcntl.h>
#include <unistd.h>

#include "test_threads.h"

static atomic_int log_descriptor;
static int table_descriptor;

static void append_record(void) {
  const int descriptor = log_descriptor;
  if (descriptor >= 0) (void)!write(descriptor, "record", 6);  // finding
}

static void replace_log_by_table(void) {
  close(atomic_exchange(&log_descriptor, -1));  // finding
  table_descriptor = creat("table", 0600);
}

int main(void) {
  log_descriptor = creat("log", 0600);
  RUN_THREADS(append_record, replace_log_by_table);
  assert(lseek(table_descriptor, 0, SEEK_END) == 0);  // finding
}
