// Destructors of thread_local objects are scheduled, and end before the join.
// The steps give 3, 5 and 7 schedules. In the others, one thread reuses the block of the other.
// schedule_counts: 3 8 9
#include <atomic>
#include <cassert>

#include "test_threads.h"

std::atomic<int> destroyed_count;

struct Resource {
  ~Resource() { ++destroyed_count; }
};

void use_resource() { thread_local Resource resource; }

int main() {
  RUN_THREADS(use_resource, use_resource);
  assert(destroyed_count == 2);
}
