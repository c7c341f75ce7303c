// A delay between two clock readings of one step ends a lease after its check. That step creates
// the first thread.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_deadline.h"
#include "test_threads.h"

static void do_nothing(void) {}

int main(void) {
  const long expiry_us = read_time_us() + 200000;
  start_thread(do_nothing);
  if (read_time_us() < expiry_us) assert(read_time_us() < expiry_us);  // finding
}
