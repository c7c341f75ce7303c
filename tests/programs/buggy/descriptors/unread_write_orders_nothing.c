// The reader takes only the first byte, so the second write does not order it in any schedule.
// outcomes: data_race
#include <unistd.h>

#include "test_threads.h"

static int descriptors[2];
int value;

static void write_twice(void) {
  assert(write(descriptors[1], "a", 1) == 1);
  value = 1;  // finding
  assert(write(descriptors[1], "b", 1) == 1);
}

static void read_once(void) {
  char byte;
  assert(read(descriptors[0], &byte, 1) == 1);
  value = 2;  // finding
}

int main(void) {
  assert(pipe(descriptors) == 0);
  RUN_THREADS(write_twice, read_once);
}
