// A local static is initialized once, and its guard orders the constructor before each use.
#include <atomic>
#include <cassert>

#include "test_threads.h"

std::atomic<int> call_count;

void read_value() {
  static int value = ++call_count;
  assert(value == 1);
}

int main() { RUN_THREADS(read_value, read_value); }
