// After an exception in the initializer of a local static, the next thread retries.
#include <atomic>
#include <cassert>

#include "test_threads.h"

std::atomic<int> attempt_count;

int compute_value() {
  if (++attempt_count == 1) throw 1;
  return 7;
}

void read_value() {
  try {
    static int value = compute_value();
    assert(value == 7);
  } catch (int) {
  }
}

int main() {
  RUN_THREADS(read_value, read_value);
  assert(attempt_count == 2);
}
