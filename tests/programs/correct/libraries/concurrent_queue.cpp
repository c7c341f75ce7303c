// moodycamel::ConcurrentQueue with an implicit producer.
// results: 0 1 2
#include <concurrentqueue/concurrentqueue.h>

#include "queue_test.h"
#include "test_result.h"

int main() {
  moodycamel::ConcurrentQueue<int> queue(32);
  return report_result(test_queue([&](int value) { return queue.enqueue(value); },
                                  [&](int& value) { return queue.try_dequeue(value); }));
}
