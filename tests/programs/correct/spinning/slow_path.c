// A long computation on a rare schedule is not a hang.
// bound: 1
// results: 0 1
#include "test_result.h"
#include "test_threads.h"

static atomic_int phase;
volatile unsigned checksum;

static void advance_phase(void) { phase = 1; }

int main(void) {
  start_thread(advance_phase);
  const int observed = phase;
  for (int index = 0; observed == 1 && index < 10000000; ++index) checksum += index;
  return report_result(observed);
}
