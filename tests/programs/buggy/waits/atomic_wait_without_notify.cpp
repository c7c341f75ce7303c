// std::atomic::wait yields several times before it blocks on a futex.
// bound: 1
// outcomes: pass deadlock
// minimum_preemptions: 1
#include <atomic>

#include "test_threads.h"

static std::atomic<int> phase;

int main() {
  const pthread_t thread = start_thread([] { phase = 1; });
  phase.wait(0);
  join_thread(thread);
}
