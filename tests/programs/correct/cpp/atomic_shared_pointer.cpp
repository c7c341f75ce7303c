// std::atomic<std::shared_ptr> is a spin lock in the low bit of a pointer.
// results: 1 2
#include <atomic>
#include <memory>

#include "test_result.h"
#include "test_threads.h"

std::atomic<std::shared_ptr<int>> pointer = std::make_shared<int>(1);
int observed;

void replace_value() { pointer = std::make_shared<int>(2); }

void read_value() { observed = *pointer.load(); }

int main() {
  RUN_THREADS(replace_value, read_value);
  return report_result(observed);
}
