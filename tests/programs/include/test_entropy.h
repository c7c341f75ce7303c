#pragma once

#include <assert.h>
#include <stdio.h>

// Returns 32 bits that differ between processes and that Heddle does not virtualize.
static inline unsigned read_entropy(void) {
  unsigned value;
  FILE* file = fopen("/proc/sys/kernel/random/uuid", "r");
  assert(file != NULL && fscanf(file, "%x", &value) == 1);
  fclose(file);
  return value;
}
