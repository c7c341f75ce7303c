// Threads synchronize through a pipe.
#include <unistd.h>

#include "test_threads.h"

static int descriptors[2];

static void receive_byte(void) {
  char byte;
  assert(read(descriptors[0], &byte, 1) == 1);
}

static void send_byte(void) { assert(write(descriptors[1], "x", 1) == 1); }

int main(void) {
  assert(pipe(descriptors) == 0);
  RUN_THREADS(receive_byte, send_byte);
}
