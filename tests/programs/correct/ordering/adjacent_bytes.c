// Writes to distinct bytes of one word do not race.
#include <string.h>

#include "test_threads.h"

char bytes[64];
volatile size_t size = 13;

static void write_even_bytes(void) {
  bytes[0] = bytes[2] = 1;
  memset(bytes + 8, 1, size);
}

static void write_odd_bytes(void) {
  bytes[1] = bytes[3] = 2;
  memset(bytes + 8 + size, 2, size);
}

int main(void) {
  RUN_THREADS(write_even_bytes, write_odd_bytes);
  assert(memcmp(bytes, "\1\2\1\2", 4) == 0 && bytes[20] == 1 && bytes[21] == 2);
}
