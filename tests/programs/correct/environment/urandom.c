// /dev/urandom gives the same bytes in all runs.
#include <stdio.h>

#include "test_threads.h"

static atomic_long sink;

static void publish_value(void) {
  long value;
  FILE* file = fopen("/dev/urandom", "r");
  assert(fread(&value, sizeof value, 1, file) == 1);
  fclose(file);
  sink = value;
}

int main(void) { RUN_THREADS(publish_value, publish_value); }
