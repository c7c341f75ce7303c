// std::thread, std::atomic and std::atomic_ref add no steps of their own.
// schedule_counts: 3 9 20
#include <atomic>
#include <cassert>
#include <thread>

int main() {
  std::atomic<int> counter = 0;
  int plain_counter = 0;
  const auto increment_counters = [&] {
    ++counter;
    ++std::atomic_ref(plain_counter);
  };
  std::thread first(increment_counters);
  std::thread second(increment_counters);
  first.join();
  second.join();
  assert(plain_counter == 2);
}
