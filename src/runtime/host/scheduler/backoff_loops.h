// A backoff loop polls many times, sleeps, and starts again. Its iterations, from one sleep to the
// next, are too long for SpinDetector.
//
// An iteration is **idle** if it ends with the registers and the stack with which it began, has
// restored the objects that it changed, and nothing but idle iterations has happened since it
// began. Anything else is **activity**. After an idle iteration, the next one would do the same. So
// while all other threads are blocked, TimePolicy lets the time of such iterations pass without
// running them. No thread is disabled, so this never turns a loop into a hang.
#pragma once

#include <array>

#include "runtime/host/model/sync_state.h"

namespace heddle::runtime {

inline bool is_relative_sleep(const Request& request) {
  return request.header.operation == OperationKind::kSleep && request.value != 0;
}

class BackoffLoops {
 public:
  BackoffLoops(SyncState& sync, uint32_t max_loop_iterations)
      : sync_(sync), max_loop_iterations_(max_loop_iterations) {}

  // The thread of `operation` has executed it at `context`, on an object that held `old_state`.
  // `step_number` counts the steps of that thread.
  void record_step(const Operation& operation, Word old_state, const Context& context,
                   uint32_t step_number) {
    if (is_relative_sleep(operation.request)) {
      begin_iteration(operation.thread, context, operation.request, step_number);
    } else if (threads_.has_member) {
      continue_iteration(operation, old_state);
    }
  }
  // `thread` has reached its next visible operation.
  void record_arrival(ThreadId thread, const Context& context, const Request& request) {
    if (is_relative_sleep(request) && is_iterating(thread)) end_iteration(thread, context, request);
  }
  // Something has happened that an idle iteration cannot do.
  void record_activity() {
    if (threads_.has_member) sync_.undo_log.modify(threads_) = {};
  }

  // While this holds, each step of `thread` that changes an object must be passed to record_step.
  bool is_iterating(ThreadId thread) const { return threads_.iterating.contains(thread); }

  // Call this when no thread is enabled. Returns the threads that sleep after an idle iteration,
  // and have had at least max_loop_iterations iterations.
  ThreadSet find_idle_sleepers();

 private:
  struct Loop {
    uint64_t state_hash;   // At the last sleep, or 0.
    uint64_t change_hash;  // 0 if the iteration has restored all objects.
    uint32_t change_count;
    uint32_t sleep_step_number;
    uint64_t equal_sleep_count;  // The latest consecutive sleeps with state_hash.
  };

  // Both sets are empty after activity.
  struct alignas(8) ThreadSets {
    ThreadSet iterating;
    ThreadSet idle;
    bool has_member;  // False only if both are empty.
  };

  [[gnu::noinline]] void begin_iteration(ThreadId thread, const Context& context,
                                         const Request& request, uint32_t step_number);
  [[gnu::noinline]] void continue_iteration(const Operation& operation, Word old_state);
  [[gnu::noinline]] void end_iteration(ThreadId thread, const Context& context,
                                       const Request& request);
  // Returns 0 on a stack of unknown extent, such as a coroutine's.
  uint64_t hash_thread_state(ThreadId thread, const Context& context, const Request& request) const;

  SyncState& sync_;
  const uint32_t max_loop_iterations_;
  ThreadSets threads_{};
  std::array<Loop, kMaxThreadCount> loops_{};
};

}  // namespace heddle::runtime
