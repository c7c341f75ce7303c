// moodycamel::BlockingConcurrentQueue, whose semaphore polls twice (by default 10,000 times) before
// it blocks.
#include <concurrentqueue/blockingconcurrentqueue.h>
#include <cassert>
#include <thread>

struct Traits : moodycamel::ConcurrentQueueDefaultTraits {
  static const int MAX_SEMA_SPINS = 2;
};

int main() {
  moodycamel::BlockingConcurrentQueue<int, Traits> queue(32);
  std::thread producer([&] { queue.enqueue(1); });
  int value = 0;
  queue.wait_dequeue(value);
  assert(value == 1);
  producer.join();
}
