// The destructor of std::jthread interrupts a wait on std::condition_variable_any.
// bound: 1
#include <cassert>
#include <condition_variable>
#include <mutex>
#include <thread>

int main() {
  std::mutex mutex;
  std::condition_variable_any condition;
  std::jthread thread([&](std::stop_token token) {
    std::unique_lock lock(mutex);
    condition.wait(lock, token, [] { return false; });
    assert(token.stop_requested());
  });
}
