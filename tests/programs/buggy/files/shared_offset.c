// Another thread moves the file offset between lseek and read.
// outcomes: pass assertion
// minimum_preemptions: 1
#include <fcntl.h>
#include <unistd.h>

#include "test_threads.h"

static int descriptor;

static void check_byte(int offset) {
  char byte = 0;
  lseek(descriptor, offset, SEEK_SET);
  assert(read(descriptor, &byte, 1) == 1 && byte == "ab"[offset]);  // finding
}

static void check_first(void) { check_byte(0); }

static void check_second(void) { check_byte(1); }

int main(void) {
  descriptor = open("data", O_CREAT | O_RDWR, 0600);
  assert(write(descriptor, "ab", 2) == 2);
  RUN_THREADS(check_first, check_second);
}
