// Two threads use one unsynchronized_pool_resource, whose functions are in the C++ library.
// outcomes: data_race
// bound: 0
#include <memory_resource>

#include "test_threads.h"

static std::pmr::unsynchronized_pool_resource pool;

static void allocate_block() { assert(pool.allocate(8) != nullptr); }

int main() {
  allocate_block();
  RUN_THREADS(allocate_block, allocate_block);
}
