// boost::lockfree::spsc_queue.
// results: 0 1 2
#include <boost/lockfree/spsc_queue.hpp>

#include "queue_test.h"
#include "test_result.h"

int main() {
  boost::lockfree::spsc_queue<int> queue(2);
  return report_result(test_queue([&](int value) { return queue.push(value); },
                                  [&](int& value) { return queue.pop(value); }));
}
