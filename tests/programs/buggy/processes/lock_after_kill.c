// kill returns before the killed process has released its locks.
// outcomes: pass assertion
// minimum_preemptions: 0
#include <fcntl.h>
#include <stdio.h>

#include "test_processes.h"

static int file, channel[2];

static bool try_lock_file(void) {
  return fcntl(file, F_SETLK, &(struct flock){.l_type = F_WRLCK}) == 0;
}

static void hold_lock(void) {
  assert(try_lock_file());
  send_byte(channel[1]);
  pause();
}

int main(void) {
  file = fileno(tmpfile());
  assert(pipe(channel) == 0);
  const pid_t child = start_child(hold_lock);
  receive_byte(channel[0]);
  kill(child, SIGKILL);
  assert(try_lock_file());  // finding
  wait_for_status(child);
}
