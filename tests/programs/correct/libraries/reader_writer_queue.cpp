// moodycamel::ReaderWriterQueue, which grows by one block during the test.
// results: 0 1 2
#include <readerwriterqueue/readerwriterqueue.h>

#include "queue_test.h"
#include "test_result.h"

int main() {
  moodycamel::ReaderWriterQueue<int> queue(1);
  return report_result(test_queue([&](int value) { return queue.enqueue(value); },
                                  [&](int& value) { return queue.try_dequeue(value); }));
}
