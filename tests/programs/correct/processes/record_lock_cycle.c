// Two processes take record locks in opposite orders. Exactly one call fails with EDEADLK.
#include <fcntl.h>
#include <stdio.h>

#include "test_processes.h"

static int file;
static int pipes[2][2];

static int lock_byte(int offset, int type) {
  const struct flock lock = {.l_type = type, .l_start = offset, .l_len = 1};
  return fcntl(file, F_SETLKW, &lock) == 0 ? 0 : errno;
}

// Returns whether the process was the one to detect the cycle.
static int lock_both_bytes(int first) {
  assert(lock_byte(first, F_WRLCK) == 0);
  send_byte(pipes[first][1]);
  receive_byte(pipes[1 - first][0]);
  const int error = lock_byte(1 - first, F_WRLCK);
  assert(error == 0 || error == EDEADLK);
  lock_byte(first, F_UNLCK);
  return error == EDEADLK;
}

static void run_child(void) { _exit(lock_both_bytes(1)); }

int main(void) {
  file = fileno(tmpfile());
  assert(pipe(pipes[0]) == 0 && pipe(pipes[1]) == 0);
  const pid_t child = start_child(run_child);
  const int own_count = lock_both_bytes(0);
  const int status = wait_for_status(child);
  assert(WIFEXITED(status) && own_count + WEXITSTATUS(status) == 1);
}
