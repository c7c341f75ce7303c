// Virtual time advances by the ends of sleeps and timeouts, and by readings. A reading takes 1 us
// at first. So that loops that wait for a deadline end, it grows to 1 ms after max_steps / 1,000
// readings of its thread, and it doubles while nothing else changes: with each step in which
// that thread reads it, and with each 64 readings of that step. CPU time advances by readings only.
//
// A step that does little but read the clock may be a bounded loop, such as one that measures the
// clock's overhead. Only running it shows that. So once such readings have taken 128 ms, the next
// max_steps / 16 take 1 us each, unless the loop proves to have no counter.
#pragma once

#include <algorithm>
#include <array>

#include "runtime/host/support/undo_log.h"
#include "search/schedule/settings.h"

namespace heddle::runtime {

class VirtualClock {
 public:
  static constexpr uint64_t kMaxTimeNs = uint64_t{1} << 62;
  static constexpr uint64_t kMinReadingDurationNs = 1000;

  struct Reading {
    ThreadId thread;
    bool is_repeated;       // Whether the step has read the clock before.
    bool is_only_thread;    // Whether no other thread exists or is unfinished.
    uint64_t access_count;  // Since the previous reading of the step, or 0.
    bool is_slow = false;   // See TimePolicy. Such a reading grows only if it polls.
  };

  explicit VirtualClock(UndoLog& undo_log) : undo_log_(undo_log) {}

  // Call these before the first reading. After the second call, readings grow only in a loop that
  // changes nothing during max_steps / 16 readings.
  void apply_settings(const ScheduleSettings& settings);
  void keep_readings_short() { keeps_readings_short_ = true; }

  // These three do not advance the time.
  uint64_t get_time_ns() const { return state_.time_ns; }
  uint64_t get_process_cpu_time_ns() const { return state_.cpu_time_ns; }
  uint64_t get_thread_cpu_time_ns(ThreadId thread) const { return thread_cpu_times_ns_[thread]; }

  // A new thread gets the number `thread`.
  void reset_thread(ThreadId thread) {
    undo_log_.modify(thread_cpu_times_ns_[thread]) = 0;
    undo_log_.modify(reading_weights_[thread]) = 0;
  }

  // Advances the time by one reading, which takes at most `max_duration_ns`.
  void add_reading(const Reading& reading, uint64_t max_duration_ns);

  // Of a loop that may be bounded, the readings since it has taken 128 ms. Otherwise 0.
  int64_t get_probed_reading_count() const { return is_loop_probed_ ? short_reading_count_ : 0; }
  // The readings of the current loop grow again.
  void end_short_readings() { is_loop_waiting_ = true; }
  // The time before the consecutive readings of the current step that end with the last one.
  uint64_t get_series_begin_ns() const { return series_begin_ns_; }

  // A sleep, a timeout or a delay ends at `time_ns`, which is in the future.
  void advance_to(uint64_t time_ns);
  void rewind_time(uint64_t duration_ns) { undo_log_.modify(state_.time_ns) -= duration_ns; }

  void record_change() {
    if ((state_.idle_step_count | state_.idle_sleep_count) == 0) return;
    undo_log_.modify(state_).idle_step_count = 0;
    state_.idle_sleep_count = 0;
  }

  // Whether the program does nothing but wait for time to pass. Readings within one step count as
  // one: no other thread can end such a loop, and it may only be timing its own work.
  bool is_polled() const { return state_.idle_step_count > idle_threshold_; }

  // Whether so few accesses, and no wait or system call, have followed the last reading that a real
  // clock could show the same time. While this holds, the two functions below must be called.
  bool has_recent_reading() const { return state_.recent_access_budget != 0; }
  void record_accesses(uint64_t count) {
    undo_log_.modify(state_.recent_access_budget) -= std::min(count, state_.recent_access_budget);
  }
  void record_system_call() { record_accesses(UINT64_MAX); }

 private:
  struct State {
    uint64_t time_ns;
    uint64_t cpu_time_ns;
    int64_t idle_sleep_count;     // The sleeps and timeouts since the last change.
    int64_t idle_step_count;      // The steps with a reading since the last change or sleep.
    uint64_t idle_series_number;  // Changes when idle_step_count starts anew.
    uint64_t recent_access_budget;
  };

  // One thread's part of idle_step_count. With a common count, a few readings in each of many
  // threads would take seconds.
  struct IdleSteps {
    uint64_t series_number;
    int64_t count;
  };

  bool may_be_in_bounded_loop(const Reading& reading);
  uint64_t grow_reading_duration_ns(const Reading& reading);
  uint64_t get_reading_duration_ns(const Reading& reading) const;

  UndoLog& undo_log_;
  int64_t max_steps_ = 0;
  int64_t idle_threshold_ = 0;
  bool keeps_readings_short_ = false;
  State state_{};
  std::array<uint64_t, kMaxThreadCount> thread_cpu_times_ns_{};
  std::array<int64_t, kMaxThreadCount> reading_weights_{};  // Of all readings of each thread.
  std::array<IdleSteps, kMaxThreadCount> idle_steps_{};
  ThreadSet with_waiting_loop_;  // The threads that have outlasted the short readings of a step.

  // These last for one step.
  uint64_t loop_begin_ns_ = 0;  // Before the readings that have each followed a recent one.
  int64_t short_reading_count_ = 0;
  bool is_loop_probed_ = false;
  bool is_loop_waiting_ = false;
  int64_t repeated_reading_count_ = 0;
  uint64_t series_begin_ns_ = 0;
};

}  // namespace heddle::runtime
