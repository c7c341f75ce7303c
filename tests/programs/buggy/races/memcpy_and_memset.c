// The source of a memcpy overlaps a concurrent memset by one byte.
// outcomes: data_race
#include <string.h>

#include "test_threads.h"

char source[256], destination[256];

static void copy_bytes(void) {
  memcpy(destination, source, 24);  // finding
}

static void set_bytes(void) {
  memset(source + 23, 1, 24);  // finding
}

int main(void) { RUN_THREADS(copy_bytes, set_bytes); }
