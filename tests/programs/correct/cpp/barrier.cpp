// The completion function of std::barrier runs once, before any thread leaves.
// bound: 1
#include <barrier>
#include <cassert>

#include "test_threads.h"

int phase_count;
std::barrier barrier(2, []() noexcept { ++phase_count; });

void pass_barrier() {
  barrier.arrive_and_wait();
  assert(phase_count == 1);
}

int main() { RUN_THREADS(pass_barrier, pass_barrier); }
