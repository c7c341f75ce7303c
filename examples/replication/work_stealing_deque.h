// A bounded work-stealing deque (Chase and Lev, 2005). The owner pushes and pops at the bottom;
// other threads steal from the top. The deque does not own the tasks.
#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

namespace replication {

template <typename Task>
class WorkStealingDeque {
 public:
  explicit WorkStealingDeque(size_t capacity) : slots_(capacity) {}

  // Returns false if the deque is full.
  bool push_task(Task* task) {
    const int64_t bottom = bottom_.load(std::memory_order_relaxed);
    if (bottom - top_.load(std::memory_order_acquire) == std::ssize(slots_)) return false;
    get_slot(bottom).store(task, std::memory_order_relaxed);
    bottom_.store(bottom + 1, std::memory_order_release);
    return true;
  }

  // Returns nullptr if the deque is empty.
  Task* pop_task() {
    const int64_t bottom = bottom_.fetch_sub(1) - 1;
    int64_t top = top_.load();
    Task* task = top <= bottom ? get_slot(bottom).load(std::memory_order_relaxed) : nullptr;
    if (top < bottom) return task;
    // The owner competes with steal_task for the last task.
    if (top == bottom && !top_.compare_exchange_strong(top, top + 1)) task = nullptr;
    bottom_.store(bottom + 1, std::memory_order_release);
    return task;
  }

  // Returns nullptr if the deque is empty.
  Task* steal_task() {
    int64_t top = top_.load();
    while (top < bottom_.load()) {
      Task* task = get_slot(top).load(std::memory_order_relaxed);
      if (top_.compare_exchange_strong(top, top + 1)) return task;
    }
    return nullptr;
  }

 private:
  std::atomic<Task*>& get_slot(int64_t position) { return slots_[position % slots_.size()]; }

  alignas(64) std::atomic<int64_t> top_{0};
  alignas(64) std::atomic<int64_t> bottom_{0};
  std::vector<std::atomic<Task*>> slots_;
};

}  // namespace replication
