// The clock and the only source of concurrency for protocol logic. Each node's logic runs on one
// EventLoop and uses no threads, locks or system clocks, so a simulation can run it from a seed.
#pragma once

#include <cstdint>
#include <functional>

namespace heddle {

class EventLoop {
 public:
  using Task = std::function<void()>;

  virtual ~EventLoop() = default;

  virtual int64_t get_monotonic_time_ms() const = 0;
  // For display and retention only: this clock may jump.
  virtual int64_t get_unix_time_ms() const = 0;
  virtual uint64_t generate_random_number() = 0;
  // How many blocking tasks can compute at once.
  virtual uint32_t get_core_count() const { return 1; }

  // Runs `task` on the loop after `delay_ms`. Callable from any thread.
  virtual void post_task(int64_t delay_ms, Task task) = 0;

  // Runs `work` (disk I/O or long computation) off the loop, then `on_done` on the loop. `work`
  // must not throw or touch state that the loop uses meanwhile.
  virtual void run_blocking_task(Task work, Task on_done) = 0;
};

}  // namespace heddle
