// The tests of compare_tools.py. Usage: comparison_tests TEST_NAME BOUND

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <string>

// Relacy's macros replace standard names, so this header must be the last one.
#include "test_runner.h"

namespace {

uint64_t hash_integer(uint64_t value) { return (value ^ value >> 29) * 0x9e3779b97f4a7c15 + 1; }

// Sorts 1,000 keys that derive from `seed`, and returns their median. They are on the stack, since
// Relacy doubles its schedules at each deallocation.
uint64_t compute_median_key(uint64_t seed) {
  std::array<uint64_t, 1000> keys;
  for (uint64_t& key : keys) key = seed = hash_integer(seed);
  std::sort(keys.begin(), keys.end());
  return keys[keys.size() / 2];
}

template <unsigned kThreads, unsigned kIncrementCount>
class CounterTest {
 public:
  static constexpr unsigned kThreadCount = kThreads;

  CounterTest() { count_.store(0, tool::memory_order_relaxed); }

  void run_thread(unsigned /*thread_index*/) {
    for (unsigned index = 0; index < kIncrementCount; ++index)
      count_.fetch_add(1, tool::memory_order_seq_cst);
  }
  void check_result() {
    assert(count_.load(tool::memory_order_relaxed) == kThreadCount * kIncrementCount);
  }

 private:
  tool::atomic<unsigned> count_;
};

// A lock-free stack of node indexes, whose head has a version against ABA. In each iteration, a
// thread pushes a node, pops any node, and runs kSortCount sorts that depend on its value.
template <unsigned kThreads, unsigned kIterationCount, unsigned kSortCount>
class StackTest {
 public:
  static constexpr unsigned kThreadCount = kThreads;

  StackTest() { head_.store(0, tool::memory_order_relaxed); }

  void run_thread(unsigned thread_index) {
    for (unsigned index = 0; index < kIterationCount; ++index) {
      const uint32_t node_index = 1 + thread_index * kIterationCount + index;
      VAR(nodes_[node_index].value) = node_index;
      push_node(node_index);
      const uint32_t value = VAR(nodes_[pop_node()].value);
      uint64_t key = value;
      for (unsigned remaining_count = kSortCount; remaining_count > 0; --remaining_count)
        key = compute_median_key(key);
      assert(key != 0);
      sums_[thread_index] += value;
    }
  }
  void check_result() {
    assert(std::accumulate(sums_.begin(), sums_.end(), 0U) == kNodeCount * (kNodeCount + 1) / 2);
  }

 private:
  static constexpr unsigned kNodeCount = kThreadCount * kIterationCount;

  struct Node {
    VAR_T(uint32_t) value;
    VAR_T(uint32_t) next_index;
  };

  // Updates `head` if it is not current.
  bool try_replace_head(uint64_t& head, uint32_t node_index) {
    const uint64_t next_version = ((head >> 32) + 1) << 32;
    return head_.compare_exchange_strong(head, next_version | node_index,
                                         tool::memory_order_seq_cst);
  }
  void push_node(uint32_t node_index) {
    uint64_t head = head_.load(tool::memory_order_seq_cst);
    do {
      VAR(nodes_[node_index].next_index) = static_cast<uint32_t>(head);
    } while (!try_replace_head(head, node_index));
  }
  uint32_t pop_node() {
    uint64_t head = head_.load(tool::memory_order_seq_cst);
    while (!try_replace_head(head, VAR(nodes_[static_cast<uint32_t>(head)].next_index))) {
    }
    return static_cast<uint32_t>(head);
  }

  tool::atomic<uint64_t> head_;
  std::array<Node, kNodeCount + 1> nodes_;  // Index 0 ends the list.
  std::array<unsigned, kThreadCount> sums_{};
};

// A ring for one producer and one consumer with release and acquire, so loads can be stale.
template <unsigned kAttemptCount>
class RingTest {
 public:
  static constexpr unsigned kThreadCount = 2;

  RingTest() {
    push_count_.store(0, tool::memory_order_relaxed);
    pop_count_.store(0, tool::memory_order_relaxed);
  }

  void run_thread(unsigned thread_index) {
    unsigned count = 0;
    for (unsigned attempt = 0; attempt < kAttemptCount; ++attempt)
      count += thread_index == 0 ? try_push_value(count) : try_pop_value(count);
  }
  void check_result() {
    assert(pop_count_.load(tool::memory_order_relaxed) <=
           push_count_.load(tool::memory_order_relaxed));
  }

 private:
  static constexpr unsigned kCapacity = 4;

  bool try_push_value(unsigned count) {
    if (count - pop_count_.load(tool::memory_order_acquire) == kCapacity) return false;
    VAR(slots_[count % kCapacity]) = count;
    push_count_.store(count + 1, tool::memory_order_release);
    return true;
  }
  bool try_pop_value(unsigned count) {
    if (count == push_count_.load(tool::memory_order_acquire)) return false;
    assert(VAR(slots_[count % kCapacity]) == count);
    pop_count_.store(count + 1, tool::memory_order_release);
    return true;
  }

  tool::atomic<unsigned> push_count_;
  tool::atomic<unsigned> pop_count_;
  std::array<VAR_T(unsigned), kCapacity> slots_;
};

// Threads append to a log under a mutex, and each append sorts keys that depend on the
// log's checksum. That covers all earlier appends, so each order of the appends has new work.
template <unsigned kThreads, unsigned kAppendCount>
class LogTest {
 public:
  static constexpr unsigned kThreadCount = kThreads;

  LogTest() {
    VAR(checksum_) = 0;
    VAR(entry_count_) = 0;
  }

  void run_thread(unsigned thread_index) {
    for (unsigned index = 0; index < kAppendCount; ++index) {
      mutex_.lock();
      VAR(checksum_) = compute_median_key(hash_integer(VAR(checksum_)) + thread_index);
      VAR(entry_count_) += 1;
      mutex_.unlock();
    }
  }
  void check_result() { assert(VAR(entry_count_) == kThreadCount * kAppendCount); }

 private:
  Mutex mutex_;
  VAR_T(uint64_t) checksum_;
  VAR_T(unsigned) entry_count_;
};

// Threads exchange hashes of all that they have received, and sort keys for each. Nearly
// every schedule has new work after its last switch.
template <unsigned kThreads, unsigned kExchangeCount>
class ExchangeTest {
 public:
  static constexpr unsigned kThreadCount = kThreads;

  ExchangeTest() { slot_.store(0, tool::memory_order_relaxed); }

  void run_thread(unsigned thread_index) {
    uint64_t hash = thread_index + 1;
    for (unsigned index = 0; index < kExchangeCount; ++index) {
      const uint64_t received_hash = slot_.exchange(hash, tool::memory_order_seq_cst);
      hash = compute_median_key(hash_integer(hash) + received_hash);
    }
    assert(hash != 0);
  }
  void check_result() { assert(slot_.load(tool::memory_order_relaxed) != 0); }

 private:
  tool::atomic<uint64_t> slot_;
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::fprintf(stderr, "usage: %s TEST_NAME BOUND\n", arguments[0]);
    return 2;
  }
  const std::string name = arguments[1];
  const unsigned bound = std::stoi(arguments[2]);
  if (name == "tiny_counter") return run_test<CounterTest<2, 2>>(bound);
  if (name == "counter") return run_test<CounterTest<4, 10>>(bound);
  if (name == "stack") return run_test<StackTest<4, 2, 0>>(bound);
  if (name == "ring") return run_test<RingTest<12>>(bound);
  if (name == "stack_with_work") return run_test<StackTest<3, 2, 20>>(bound);
  if (name == "log_with_work") return run_test<LogTest<3, 6>>(bound);
  if (name == "exchange_with_work") return run_test<ExchangeTest<3, 8>>(bound);
  std::fprintf(stderr, "%s: unknown TEST_NAME\n", name.c_str());
  return 2;
}
