// libcds's bounded queue, which is entirely in headers.
// results: 0 1 2
#include <cds/container/vyukov_mpmc_cycle_queue.h>

#include "queue_test.h"
#include "test_result.h"

int main() {
  cds::container::VyukovMPMCCycleQueue<int> queue(2);
  return report_result(test_queue([&](int value) { return queue.push(value); },
                                  [&](int& value) { return queue.pop(value); }));
}
