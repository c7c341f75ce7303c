// The calls on a stream with glibc's mode "c" are no cancellation points.
#include <stdio.h>

#include "test_threads.h"

static bool has_finished;

static void write_file(void) {
  pthread_cancel(pthread_self());
  FILE* stream = fopen("/dev/null", "wce");
  fputs("x", stream);
  fflush(stream);
  fputs("x", stream);
  fclose(stream);
  has_finished = true;
}

int main(void) {
  RUN_THREADS(write_file);
  assert(has_finished);
}
