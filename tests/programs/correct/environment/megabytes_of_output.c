// Each schedule prints 4 MiB.
// schedule_counts: 3 5 7
#include <stdio.h>
#include <string.h>

#include "test_threads.h"

static atomic_int counter;
static char text[1 << 16];

static void print_text(void) {
  ++counter;
  for (int index = 0; index < 32; ++index) assert(fwrite(text, sizeof text, 1, stdout) == 1);
}

int main(void) {
  memset(text, 'x', sizeof text);
  RUN_THREADS(print_text, print_text);
}
