// Virtual time advances by the ends of sleeps and timeouts, and by readings. A reading takes 1 us
// at first. So that loops that wait for a deadline end, it grows to 1 ms after 1,000 readings, and
// it doubles while nothing else changes: with each step that reads it, and with each 64 readings of
// that step. CPU time advances by readings only.
#pragma once

#include <algorithm>
#include <array>

#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

class VirtualClock {
 public:
  static constexpr uint64_t kMaxTimeNs = uint64_t{1} << 62;

  explicit VirtualClock(UndoLog& undo_log) : undo_log_(undo_log) {}

  // These three do not advance the time.
  uint64_t get_time_ns() const { return state_.time_ns; }
  uint64_t get_process_cpu_time_ns() const { return state_.cpu_time_ns; }
  uint64_t get_thread_cpu_time_ns(ThreadId thread) const { return thread_cpu_times_ns_[thread]; }

  // Advances the time by one reading, which takes at most `max_duration_ns` or 1 us.
  void add_reading(ThreadId thread, uint32_t step, uint64_t max_duration_ns) {
    State& state = undo_log_.modify(state_);
    if (state.idle_step_count != 0 && step == state.last_step) {
      ++state.repeated_reading_count;
    } else {
      ++state.idle_step_count;
      state.repeated_reading_count = 0;
      state.series_begin_ns = state.time_ns;
    }
    // A loop that waits within one step ends by doubling, and leaves later readings short.
    if (state.repeated_reading_count < kReadingsPerDoubling) ++state.reading_count;
    state.last_step = step;
    const uint64_t duration_ns =
        std::max(std::min(get_reading_duration_ns(), max_duration_ns), kMinReadingDurationNs);
    state.time_ns += duration_ns;
    state.cpu_time_ns += duration_ns;
    undo_log_.modify(thread_cpu_times_ns_[thread]) += duration_ns;
  }

  // The time before the consecutive readings of one step that end with the last one.
  uint64_t get_series_begin_ns() const { return state_.series_begin_ns; }

  // A sleep or timeout ends at `time_ns`, which is in the future.
  void advance_to(uint64_t time_ns) {
    State& state = undo_log_.modify(state_);
    state.time_ns = time_ns;
    // A loop that sleeps may measure its sleeps, so its readings grow only if it is long.
    if (++state.idle_sleep_count <= kMaxExactSleepCount) state.idle_step_count = 0;
  }

  void note_change() {
    if ((state_.idle_step_count | state_.idle_sleep_count) == 0) return;
    undo_log_.modify(state_).idle_step_count = 0;
    state_.idle_sleep_count = 0;
  }

  // Whether the program does nothing but wait for time to pass. Readings within one step count as
  // one: no other thread can end such a loop, and it may only be timing its own work.
  bool is_polled() const { return state_.idle_step_count > kIdleThreshold; }

 private:
  static constexpr uint64_t kMinReadingDurationNs = 1000;
  static constexpr int64_t kIdleThreshold = 8;
  static constexpr int64_t kReadingsPerDoubling = 64;
  static constexpr int64_t kMaxExactSleepCount = 1024;

  struct State {
    uint64_t time_ns;
    uint64_t cpu_time_ns;
    int64_t reading_count;
    int64_t idle_sleep_count;        // The sleeps and timeouts since the last change.
    int64_t idle_step_count;         // The steps with a reading since the last change or sleep.
    int64_t repeated_reading_count;  // In the last of them.
    uint64_t last_step;
    uint64_t series_begin_ns;
  };

  uint64_t get_reading_duration_ns() const {
    const int64_t busy_exponent = std::clamp<int64_t>((state_.reading_count - 1000) / 16, 0, 10);
    const int64_t idle_exponent =
        std::min<int64_t>(state_.idle_step_count +
                              state_.repeated_reading_count / kReadingsPerDoubling - kIdleThreshold,
                          26);
    return kMinReadingDurationNs << std::max(busy_exponent, idle_exponent);
  }

  UndoLog& undo_log_;
  State state_{};
  std::array<uint64_t, kMaxThreadCount> thread_cpu_times_ns_{};
};

}  // namespace heddle::runtime
