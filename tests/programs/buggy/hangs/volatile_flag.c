// A volatile flag is a data race, and no other thread runs while a thread polls it. The access
// limit would take weeks, so the loop ends only because its state repeats.
// bound: 0
// settings: max_step_accesses = 1000000000000000
// outcomes: data_race hang
#include "test_threads.h"

volatile bool is_ready;

static void set_ready(void) {
  is_ready = true;  // finding
}

static void wait_until_ready(void) {
  while (!is_ready) continue;  // finding
}

int main(void) { RUN_THREADS(set_ready, wait_until_ready); }
