// Helpers for objects whose methods continue in callbacks on an EventLoop.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/error.h"
#include "base/event_loop.h"

namespace heddle {

// Returns the value of `function`, or its exception as an Error.
template <typename Value = std::monostate>
Result<Value> capture_result(auto&& function) {
  try {
    if constexpr (std::is_void_v<decltype(function())>) {
      function();
      return Value{};
    } else {
      return Value(function());
    }
  } catch (const Error& error) {
    return error;
  } catch (const std::exception& error) {  // Such as bad_alloc or filesystem_error.
    return Error(ErrorCode::kUnavailable, error.what());
  }
}

// Returns a callback that passes a value to `on_value`, and an error to `on_error`.
template <typename Value = std::monostate, typename FinalValue>
Callback<Value> chain_callback(Callback<FinalValue> on_error,
                               std::type_identity_t<std::function<void(Value)>> on_value) {
  return [on_error = std::move(on_error), on_value = std::move(on_value)](Result<Value> result) {
    if (!result.is_ok()) return on_error(result.get_error());
    on_value(std::move(result.get_value()));
  };
}

// Cancels the callbacks that were bound to it when it is destroyed. Make it a member of the object
// whose `this` the callbacks capture.
class TaskScope {
 public:
  explicit TaskScope(EventLoop& loop) : loop_(loop) {}
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;

  EventLoop& get_loop() const { return loop_; }
  int64_t get_time_ms() const { return loop_.get_monotonic_time_ms(); }

  template <typename Function>
  auto bind_callback(Function function) const {
    return [token = std::weak_ptr(token_), function = std::move(function)](auto&&... args) mutable {
      if (!token.expired()) function(std::forward<decltype(args)>(args)...);
    };
  }

  void post_task(int64_t delay_ms, EventLoop::Task task) const {
    loop_.post_task(delay_ms, bind_callback(std::move(task)));
  }

  // Runs `task` after a random delay between half of `max_delay_ms` and all of it.
  void post_jittered_task(int64_t max_delay_ms, EventLoop::Task task) const {
    const auto jitter_ms = static_cast<int64_t>(loop_.generate_random_number() %
                                                static_cast<uint64_t>(max_delay_ms / 2 + 1));
    post_task(max_delay_ms - jitter_ms, std::move(task));
  }

  // Runs `work` off the loop and passes its value or exception to `on_result`. `work` can outlive
  // the scope, so it must own what it uses.
  template <typename Value = std::monostate>
  void run_blocking_task(auto work, std::type_identity_t<Callback<Value>> on_result) const {
    auto result = std::make_shared<std::optional<Result<Value>>>();
    loop_.run_blocking_task(
        [result, work = std::move(work)]() mutable {
          result->emplace(capture_result<Value>(work));
        },
        bind_callback(
            [result, on_result = std::move(on_result)] { on_result(std::move(**result)); }));
  }

 private:
  EventLoop& loop_;
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

// Starts asynchronous operations in order, at most `max_running_count` at a time. An operation
// never starts before add_operation returns. Destruction drops those that have not started.
class OperationQueue {
 public:
  // The operation must call `release` once, when it has finished.
  using Operation = std::function<void(EventLoop::Task release)>;

  OperationQueue(EventLoop& loop, size_t max_running_count)
      : scope_(loop), free_slot_count_(max_running_count) {}

  size_t get_waiting_count() const { return waiting_.size(); }

  void add_operation(Operation operation) {
    waiting_.push_back(std::move(operation));
    start_operation();
  }

 private:
  void start_operation() {
    if (free_slot_count_ == 0 || waiting_.empty()) return;
    --free_slot_count_;
    scope_.post_task(0, [this, operation = std::move(waiting_.front())] {
      operation(scope_.bind_callback([this] {
        ++free_slot_count_;
        start_operation();
      }));
    });
    waiting_.pop_front();
  }

  TaskScope scope_;
  size_t free_slot_count_;
  std::deque<Operation> waiting_;
};

// Returns a callback to be called `count` times, at least once. After the last call, `on_done`
// receives the first error, or success.
inline Callback<> join_callbacks(size_t count, Callback<> on_done) {
  struct State {
    size_t remaining_count;
    Callback<> on_done;
    Result<> result = std::monostate();
  };
  return [state = std::make_shared<State>(State{count, std::move(on_done)})](Result<> result) {
    if (state->result.is_ok()) state->result = std::move(result);
    if (--state->remaining_count == 0) std::exchange(state->on_done, nullptr)(state->result);
  };
}

// Runs operation(index, on_finished) in `queue` for each index below `count`. After a failure, the
// operations that have not started are skipped. `on_done` runs when none is running.
inline void run_operations(OperationQueue& queue, size_t count,
                           const std::function<void(size_t, Callback<>)>& operation,
                           Callback<> on_done) {
  if (count == 0) return on_done(std::monostate());
  const auto has_failed = std::make_shared<bool>();
  const Callback<> on_finished = join_callbacks(count, std::move(on_done));
  for (size_t index = 0; index < count; ++index) {
    queue.add_operation([=](const EventLoop::Task& release) {
      const Callback<> finish = [=](const Result<>& result) {
        release();
        *has_failed = *has_failed || !result.is_ok();
        on_finished(result);
      };
      *has_failed ? finish(std::monostate()) : operation(index, finish);
    });
  }
}

}  // namespace heddle
