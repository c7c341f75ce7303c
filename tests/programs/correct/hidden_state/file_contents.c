// The order of two writes is recorded only in a file.
// results: 12 21
#include <fcntl.h>
#include <unistd.h>

#include "test_result.h"
#include "test_threads.h"

static int descriptor;

static void write_one(void) { assert(write(descriptor, "1", 1) == 1); }

static void write_two(void) { assert(write(descriptor, "2", 1) == 1); }

int main(void) {
  char text[8] = "";
  descriptor = open("log", O_CREAT | O_RDWR | O_APPEND, 0600);
  RUN_THREADS(write_one, write_two);
  assert(pread(descriptor, text, 7, 0) == 2);
  return report_result(atoi(text));
}
