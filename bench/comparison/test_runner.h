// Lets one test run under Heddle, or under Relacy if USE_RELACY is defined. A test is a class with
// kThreadCount, run_thread(thread_index) and check_result(). It takes atomics and memory orders
// from the namespace `tool`, and declares and accesses plain shared variables with Relacy's macros.
#pragma once

#include <cstdio>

#ifdef USE_RELACY

#include <relacy/relacy.hpp>

namespace tool = rl;

class Mutex {
 public:
  void lock() { mutex_.lock($); }
  void unlock() { mutex_.unlock($); }

 private:
  rl::mutex mutex_;
};

// Explores `Test` up to `bound` preemptions, and prints the number of schedules.
template <typename Test>
int run_test(unsigned bound) {
  struct Suite : rl::test_suite<Suite, Test::kThreadCount> {
    void thread(unsigned thread_index) { test.run_thread(thread_index); }
    void after() { test.check_result(); }
    Test test;
  };
  rl::test_params parameters;
  parameters.search_type = rl::sched_bound;
  parameters.context_bound = bound;
  parameters.output_stream = parameters.progress_stream = &std::cerr;
  if (!rl::simulate<Suite>(parameters)) return 1;
  std::cout << parameters.stop_iteration << '\n';
  return 0;
}

#else

#include <array>
#include <atomic>
#include <cassert>
#include <mutex>
#include <thread>

#define VAR_T(Type) Type
#define VAR(variable) variable

namespace tool = std;
using Mutex = std::mutex;

// Runs `Test` once. `heddle run --bound` sets the bound.
template <typename Test>
int run_test(unsigned /*bound*/) {
  Test test;
  std::array<std::thread, Test::kThreadCount> threads;
  for (unsigned index = 0; index < Test::kThreadCount; ++index)
    threads[index] = std::thread([&test, index] { test.run_thread(index); });
  for (std::thread& thread : threads) thread.join();
  test.check_result();
  return 0;
}

#endif
