// A load returns no older store than a load that happens before it.
#include "test_orders.h"

static int value, flag;

static void write_value(void) { STORE(value, 1, RELAXED); }

static void forward_value(void) {
  if (LOAD(value, RELAXED)) STORE(flag, 1, RELEASE);
}

static void check_value(void) {
  if (LOAD(flag, ACQUIRE)) assert(LOAD(value, RELAXED));
}

int main(void) { RUN_THREADS(write_value, forward_value, check_value); }
