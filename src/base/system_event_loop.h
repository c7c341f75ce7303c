// The EventLoop of a real process: system clocks, and a thread pool for blocking tasks.
#pragma once

#include <memory>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/event_loop.h"

namespace heddle {

class SystemEventLoop final : public EventLoop {
 public:
  // Pool threads start on demand. Past this many concurrent blocking tasks, the others wait.
  static constexpr size_t kMaxBlockingThreadCount = 1024;

  SystemEventLoop();
  // Waits for the blocking tasks that have started, and drops all other tasks.
  ~SystemEventLoop() override;

  int64_t get_monotonic_time_ms() const override;
  int64_t get_unix_time_ms() const override;
  uint64_t generate_random_number() override;
  uint32_t get_core_count() const override;
  // Tasks with equal delays run in the order of posting.
  void post_task(int64_t delay_ms, Task task) override;
  void run_blocking_task(Task work, Task on_done) override;

  // Runs tasks on the calling thread until `is_done`, which is evaluated before each task, returns
  // true. An exception from a task propagates to the caller.
  void run_until(const std::function<bool()>& is_done);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Calls `start(callback)` and runs `loop` until the callback has been called. Returns its value or
// throws its error.
template <typename Value = std::monostate, typename Start>
Value await_result(SystemEventLoop& loop, Start start) {
  auto result = std::make_shared<std::optional<Result<Value>>>();
  start(Callback<Value>([result](Result<Value> value) { result->emplace(std::move(value)); }));
  loop.run_until([&] { return result->has_value(); });
  return std::move((*result)->get_value());
}

}  // namespace heddle
