// A reader can see the first and the second update of a writer, which takes two preemptions. Main
// then polls the clock until a lease expires, beside two timers, and checks the reader's result.
// -DFIXED reads once. -DCONTROL sleeps instead of polling, and its bug is reported.
#include <atomic>
#include <cassert>
#include <chrono>
#include <thread>

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main() {
  std::atomic<int> term = 0;
  std::thread writer([&] {
    term = 1;
    term = 2;
  });
  const int first_term = term;
#ifdef FIXED
  const int second_term = first_term;
#else
  const int second_term = term;
#endif
  writer.join();

  std::jthread heartbeat([] { std::this_thread::sleep_for(100ms); });
  std::jthread compactor([] { std::this_thread::sleep_for(1500ms); });
  std::this_thread::sleep_for(1ms);
  const auto lease_expiry = Clock::now() + 2s;
#ifdef CONTROL
  std::this_thread::sleep_until(lease_expiry);
#endif
  while (Clock::now() < lease_expiry) {
  }
  assert(!(first_term == 0 && second_term == 1));
}
