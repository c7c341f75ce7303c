// try_lock_for succeeds or times out, on a recursive and on a shared mutex.
// results: 0 1 2 3
// bound: 4
#include <chrono>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "test_result.h"

template <typename Mutex>
bool try_contended_lock() {
  Mutex mutex;
  std::thread holder([&] { std::lock_guard lock(mutex); });
  const bool is_locked = std::unique_lock(mutex, std::chrono::hours(1)).owns_lock();
  holder.join();
  return is_locked;
}

int main() {
  const bool first_result = try_contended_lock<std::recursive_timed_mutex>();
  return report_result(2 * first_result + try_contended_lock<std::shared_timed_mutex>());
}
