// Main assumes that a lease of 30 s outlasts one lock operation, which is a timing assumption. An
// unrelated thread records a timestamp every 60 s. The second assertion holds in every execution.
// -DFIXED omits only that assertion.
#include <cassert>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main() {
  std::mutex mutex;
  std::condition_variable has_changed;
  bool should_stop = false;
  Clock::time_point report_time = Clock::now();
  std::jthread reporter([&] {
    std::unique_lock lock(mutex);
    while (!has_changed.wait_for(lock, 60s, [&] { return should_stop; }))
      report_time = Clock::now();
  });
  std::this_thread::sleep_for(1ms);

  const auto lease_expiry = Clock::now() + 30s;
  std::lock_guard lock(mutex);
  assert(Clock::now() < lease_expiry);
#ifndef FIXED
  assert(report_time <= Clock::now());
#endif
  should_stop = true;
  has_changed.notify_all();
}
