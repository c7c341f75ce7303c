// Lets virtual time pass while threads keep running, so that workers that loop until another thread
// wakes from a sleep do some work and end.
//
// A period lasts while a deadline is pending or a thread has just woken, and restarts whenever a
// deadline ends. In a period each thread has a slice: a number of steps that depends on the
// earliest deadline. A thread that has used its slice is exhausted, and loses priority to those
// that have not. A thread that only polls is exhausted once its loop is too long to be a bounded
// one. When all enabled threads are exhausted, each runs some final steps, in which it can release
// its locks and react to the others. Then the earliest deadline ends, unless it is a long one and
// some slice was sized for a shorter wait that has ended meanwhile.
//
// The repeated steps of an exhausted thread are no switch points if its loop proves to be
// open-ended: it only polls, a thread that has just woken changes an atomic that it reads, or it
// takes only a few more steps.
#pragma once

#include <array>
#include <optional>

#include "runtime/host/scheduler/repeated_steps.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

class TimeSlices {
 public:
  struct Step {
    ThreadId thread;
    bool is_idle;       // It repeats a poll, yields, or locks or unlocks without a write.
    bool is_flag_poll;  // It reads an atomic again that has not changed in this period.
    bool is_lock;
  };

  struct EarliestDeadline {
    uint64_t remaining_ns;
    bool is_short_wait;
    // Some thread sleeps, and this is not the deadline of a long timed wait.
    bool may_end_loops;
  };

  // A prime, so that slices end at different operations of a loop.
  static constexpr uint32_t kCheckStepCount = 17;

  TimeSlices(UndoLog& undo_log, const ScheduleSettings& settings, LoopLocator locate_loop)
      : undo_log_(undo_log),
        max_steps_(settings.max_steps),
        max_loop_iterations_(settings.max_loop_iterations),
        locate_loop_(std::move(locate_loop)) {}

  bool has_period() const { return period_.is_open; }
  uint32_t get_period_begin() const { return period_.first_step; }
  // Ends the current period, if any, before `step`. Starts another if `is_open`.
  void restart_period(uint32_t step, bool is_open);

  // The threads whose sleep or timed wait has ended within their last few steps.
  const ThreadSet& get_woken_threads() const { return woken_; }
  void record_wakeup(ThreadId thread);

  // While this holds, the steps of `thread` must be passed to record_step.
  bool is_tracked(ThreadId thread) const { return period_.is_open || tracked_.contains(thread); }
  // Returns whether check_slice must be called.
  bool record_step(const Step& step);
  // Returns whether `thread` has used its slice for work. `max_step_count` limits the slice, so
  // that the schedule stays within max_steps.
  bool check_slice(ThreadId thread, const std::optional<EarliestDeadline>& deadline,
                   uint32_t max_step_count);
  // Estimates for how many more steps check_slice returns false and has no effect.
  uint64_t count_fusible_steps(ThreadId thread, const std::optional<EarliestDeadline>& deadline,
                               uint32_t max_step_count, bool are_steps_idle) const;
  // Whether further steps of `thread` that repeat its last iteration of polls only raise counters.
  bool is_polling_steadily(ThreadId thread) const;
  // Has the effect of `count` such steps, without the calls of check_slice.
  void skip_idle_steps(ThreadId thread, uint32_t count);
  void end_slice(ThreadId thread, const std::optional<EarliestDeadline>& deadline);
  // PollingLoops has found that `thread` polls without end.
  void record_waiting_loop(ThreadId thread);
  // `thread` changes an atomic that `readers` have used since its last change.
  void record_change(ThreadId thread, ThreadSet readers);

  bool has_exhausted_thread() const { return period_.has_exhausted_thread; }
  // Returns the members of `schedulable` that have priority. It is empty only if `schedulable` is.
  ThreadSet select_preferred(const ThreadSet& schedulable) const;
  // Whether all `enabled` threads have run their final steps.
  bool is_period_over(const ThreadSet& enabled) const { return (enabled - finished_).empty(); }
  // The shortest time until a deadline for which a used slice of this period was sized.
  uint64_t get_used_time_ns() const { return period_.used_time_ns; }

  // Appends the open-ended loops of a schedule that has ended after `step_count` steps.
  void list_loop_steps(uint32_t step_count, std::vector<LoopSteps>& loops) const;

 private:
  struct alignas(8) Period {
    uint32_t number;
    uint32_t first_step;
    uint32_t exhausted_period_count;  // The earlier periods that had an exhausted thread.
    uint32_t final_round;  // Changes when the final steps of the exhausted threads start anew.
    bool is_open;
    bool has_exhausted_thread;
    bool has_final_steps;  // In this round.
    uint64_t used_time_ns = UINT64_MAX;
  };

  struct ExhaustedPeriod {
    StepRange steps;
    uint32_t index;
    ThreadSet exhausted;
  };

  struct alignas(8) Slice {
    uint32_t period_number;
    uint32_t step_count;  // In that period, until the thread is exhausted.
    uint32_t final_round;
    uint32_t final_step_count;
    uint32_t idle_step_count;  // Consecutive.
    uint32_t flag_poll_count;  // These four saturate.
    uint32_t lock_count;
    uint8_t steps_since_wakeup;
    uint8_t steps_since_exhaustion;
  };

  uint32_t get_max_idle_step_count() const;
  uint64_t compute_slice_size(ThreadId thread,
                              const std::optional<EarliestDeadline>& deadline) const;
  void exhaust_thread(ThreadId thread);
  void end_polling(ThreadId thread);
  void record_final_step(ThreadId thread);

  UndoLog& undo_log_;
  const uint32_t max_steps_;
  const uint32_t max_loop_iterations_;
  const LoopLocator locate_loop_;
  Period period_{};
  ThreadSet exhausted_;
  ThreadSet finished_;  // The exhausted threads that have run their final steps.
  ThreadSet polling_;   // The threads that poll without end.
  ThreadSet woken_;
  ThreadSet tracked_;
  ThreadSet ever_exhausted_;
  ThreadSet open_ended_;
  UndoList<ExhaustedPeriod> exhausted_periods_;
  std::array<Slice, kMaxThreadCount> slices_{};
  std::array<uint64_t, kMaxThreadCount> loops_{};  // A LoopId for each of ever_exhausted_.
};

}  // namespace heddle::runtime
