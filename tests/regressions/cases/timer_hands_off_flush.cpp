// A timer thread wakes a flusher after 5 s. The flusher checks that its deadline has passed, and
// then may see half of a transfer. -DFIXED transfers under the lock. -DCONTROL omits the clock
// reading, and its bug is reported.
#include <atomic>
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
  bool should_stop = false, has_ticked = false;
  std::atomic<int> debit = 0, credit = 0;
  const auto flush_time = Clock::now() + 5s;

  std::jthread timer([&] {
    std::unique_lock lock(mutex);
    has_ticked = !has_changed.wait_until(lock, flush_time, [&] { return should_stop; });
    has_changed.notify_all();
  });
  std::jthread flusher([&] {
    std::unique_lock lock(mutex);
    has_changed.wait(lock, [&] { return should_stop || has_ticked; });
#ifndef CONTROL
    if (Clock::now() < flush_time) return;
#endif
    assert(debit == credit);
  });

  std::this_thread::sleep_for(1ms);
  std::unique_lock lock(mutex, std::defer_lock);
#ifdef FIXED
  lock.lock();
#endif
  debit = 1;
  credit = 1;
  if (!lock) lock.lock();
  should_stop = true;
  has_changed.notify_all();
}
