// std::condition_variable::wait_for is notified or times out.
// results: 0 1
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "test_result.h"

int main() {
  std::mutex mutex;
  std::condition_variable condition;
  std::unique_lock lock(mutex);
  std::thread thread([&] {
    std::lock_guard guard(mutex);
    condition.notify_one();
  });
  const auto status = condition.wait_for(lock, std::chrono::hours(1));
  lock.unlock();
  thread.join();
  return report_result(status == std::cv_status::timeout);
}
