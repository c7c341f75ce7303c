// boost::lockfree::queue, whose nodes are reused through a free list.
// results: 0 1 2
#include <boost/lockfree/queue.hpp>

#include "queue_test.h"
#include "test_result.h"

int main() {
  boost::lockfree::queue<int> queue(1);
  return report_result(test_queue([&](int value) { return queue.push(value); },
                                  [&](int& value) { return queue.pop(value); }));
}
