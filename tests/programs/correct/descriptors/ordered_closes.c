// None of these races: two threads that get the same number in turn, dup2 onto a descriptor in use,
// and the close of a pipe whose only write was read.
// bound: 1
#include <fcntl.h>
#include <unistd.h>

#include "test_threads.h"

static int pipe_ends[2], log_descriptor;

static void write_log(void) {
  const int file = creat("first", 0600);
  assert(write(file, "x", 1) == 1 && close(file) == 0);
  assert(write(log_descriptor, "x", 1) == 1 && write(pipe_ends[1], "x", 1) == 1);
}

static void rotate_log(void) {
  char byte;
  const int file = creat("second", 0600);
  assert(dup2(file, log_descriptor) == log_descriptor && close(file) == 0);
  assert(read(pipe_ends[0], &byte, 1) == 1 && close(pipe_ends[1]) == 0);
}

int main(void) {
  assert(pipe(pipe_ends) == 0);
  log_descriptor = creat("log", 0600);
  RUN_THREADS(write_log, rotate_log);
}
