// An unbounded counting spin that scans several slots can be preempted before each of them.
// bound: 1
// results: 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15
#include "test_result.h"
#include "test_threads.h"

enum { kSlotCount = 16 };

atomic_bool should_stop;
static atomic_bool has_work[kSlotCount];

static void fill_slots(void) {
  for (int index = 0; index < kSlotCount; ++index) has_work[index] = true;
}

int main(void) {
  const pthread_t thread = start_thread(fill_slots);
  volatile long count = 0;
  while (!should_stop && !has_work[count % kSlotCount]) ++count;
  join_thread(thread);
  return report_result(count % kSlotCount);
}
