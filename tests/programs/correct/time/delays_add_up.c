// One delay at a clock reading is within max_stall. Two are not, and the control schedule passes.
// outcomes: pass timing_assumption
#include "test_deadline.h"
#include "test_threads.h"

static long expiry_us;

static void check_lease(void) { assert(read_time_us() < expiry_us); }

int main(void) {
  expiry_us = read_time_us() + 1500000;
  RUN_THREADS(check_lease, check_lease);
}
