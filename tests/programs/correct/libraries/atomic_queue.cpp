// atomic_queue::AtomicQueue2, whose operations spin on the state of a slot.
// results: 0 1 2
#include <atomic_queue/atomic_queue.h>

#include "queue_test.h"
#include "test_result.h"

int main() {
  atomic_queue::AtomicQueue2<int, 2> queue;
  return report_result(test_queue([&](int value) { return queue.try_push(value); },
                                  [&](int& value) { return queue.try_pop(value); }));
}
