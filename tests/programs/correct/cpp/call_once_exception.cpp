// After an exception in std::call_once, the next caller runs the initializer.
#include <atomic>
#include <cassert>
#include <mutex>

#include "test_threads.h"

std::once_flag once;
std::atomic<int> attempt_count;
int value;

void initialize_value() {
  try {
    std::call_once(once, [] {
      if (++attempt_count == 1) throw 1;
      value = 1;
    });
  } catch (int) {
  }
}

int main() {
  RUN_THREADS(initialize_value, initialize_value);
  assert(attempt_count == 2 && value == 1);
}
