// SIGPIPE ends the process if the reader closes its end first.
// outcomes: pass crash
#include <unistd.h>

#include "test_threads.h"

static int descriptors[2];

static void write_byte(void) { (void)!write(descriptors[1], "x", 1); }  // finding

static void close_reader(void) { close(descriptors[0]); }

int main(void) {
  assert(pipe(descriptors) == 0);
  RUN_THREADS(write_byte, close_reader);
}
