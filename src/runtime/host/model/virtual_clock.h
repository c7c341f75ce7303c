// Virtual time advances by sleeps, timeouts and readings. A reading takes 1 us at first. So that
// loops that wait for a deadline end, it grows to 1 ms after 1,000 readings, and it doubles
// while nothing else changes: with each step that reads it, and with each reading of that step.
#pragma once

#include <algorithm>

#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

class VirtualClock {
 public:
  explicit VirtualClock(UndoLog& undo_log) : undo_log_(undo_log) {}

  uint64_t read_time_ns(uint32_t step) {
    State& state = undo_log_.modify(state_);
    ++state.reading_count;
    if (state.idle_step_count != 0 && step == state.last_step) {
      ++state.repeated_reading_count;
    } else {
      ++state.idle_step_count;
      state.repeated_reading_count = 0;
    }
    state.last_step = step;
    return state.time_ns += get_reading_duration_ns();
  }

  uint64_t get_time_ns() const { return state_.time_ns; }

  // Whether `deadline_ns` has passed, or a polled clock will pass it in about ten readings.
  bool is_due(uint64_t deadline_ns) const {
    return deadline_ns <= state_.time_ns + (is_polled() ? get_reading_duration_ns() << 10 : 0);
  }

  void sleep(uint64_t duration_ns, uint64_t deadline_ns) {
    constexpr uint64_t kMaxTimeNs = uint64_t{1} << 62;
    const uint64_t time_ns = std::max(state_.time_ns + duration_ns, deadline_ns);
    undo_log_.modify(state_.time_ns) = std::max(state_.time_ns, std::min(time_ns, kMaxTimeNs));
  }

  void note_change() {
    if (state_.idle_step_count != 0) undo_log_.modify(state_.idle_step_count) = 0;
  }

  // Whether the program does nothing but wait for time to pass. Readings within one step count as
  // one: no other thread can end such a loop, and it may only be timing its own work.
  bool is_polled() const { return state_.idle_step_count > kIdleThreshold; }

 private:
  static constexpr int64_t kIdleThreshold = 8;

  struct State {
    uint64_t time_ns;
    int64_t reading_count;
    int64_t idle_step_count;         // The steps with a reading since the last change.
    int64_t repeated_reading_count;  // In the last of them.
    uint64_t last_step;
  };

  uint64_t get_reading_duration_ns() const {
    const int64_t busy_exponent = std::clamp<int64_t>((state_.reading_count - 1000) / 16, 0, 10);
    const int64_t idle_exponent = std::min<int64_t>(
        state_.idle_step_count + state_.repeated_reading_count - kIdleThreshold, 26);
    return uint64_t{1000} << std::max(busy_exponent, idle_exponent);
  }

  UndoLog& undo_log_;
  State state_{};
};

}  // namespace heddle::runtime
