// A child that calls exit runs its own destructors, and leaves the parent's for the parent.
#include <cstdio>
#include <memory>
#include <string>
#include <vector>

#include "test_processes.h"

namespace {

int* destructor_count;
const auto kNames = std::make_unique<std::vector<std::string>>(50, std::string(100, 'x'));

[[gnu::destructor]] void count_destructor() { ++*destructor_count; }

void run_child() {
  kNames->resize(500, std::string(200, 'y'));
  try {
    kNames->at(500).clear();
  } catch (const std::out_of_range&) {
    std::exit(0);
  }
  std::abort();
}

}  // namespace

int main() {
  destructor_count = static_cast<int*>(map_shared_memory(sizeof(int)));
  for (int count = 1; count <= 3; ++count) {
    join_child(start_child(run_child));
    assert(*destructor_count == count && kNames->size() == 50);
  }
}
