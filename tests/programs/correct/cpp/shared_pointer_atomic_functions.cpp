// std::atomic_load and std::atomic_store on a shared_ptr use mutexes inside libstdc++.
// results: 1 2
#include <atomic>
#include <memory>

#include "test_result.h"
#include "test_threads.h"

auto pointer = std::make_shared<int>(1);
int observed;

void replace_value() { std::atomic_store(&pointer, std::make_shared<int>(2)); }

void read_value() { observed = *std::atomic_load(&pointer); }

int main() {
  RUN_THREADS(replace_value, read_value);
  return report_result(observed);
}
