// A kill may fall between the two writes of a record.
// outcomes: pass assertion
// minimum_preemptions: 2
#include <stdio.h>

#include "test_processes.h"

static int file;

static void write_record(void) {
  send_byte(file);
  send_byte(file);
}

int main(void) {
  file = fileno(tmpfile());
  const pid_t child = start_child(write_record);
  kill(child, SIGKILL);
  wait_for_status(child);
  assert(lseek(file, 0, SEEK_CUR) != 1);  // finding
}
