// A spinning thread eventually reads the newest store.
// bound: 3
#include "test_orders.h"

static int flag;

static void set_flag(void) { STORE(flag, 1, RELAXED); }

static void wait_for_flag(void) {
  while (!LOAD(flag, RELAXED)) {
  }
}

int main(void) { RUN_THREADS(set_flag, wait_for_flag); }
