// A reader of a std::shared_mutex runs before or after the writer.
// results: 1 2
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "test_result.h"

int main() {
  std::shared_mutex mutex;
  int value = 1;
  std::jthread writer([&] {
    std::unique_lock lock(mutex);
    value = 2;
  });
  std::shared_lock lock(mutex);
  return report_result(value);
}
