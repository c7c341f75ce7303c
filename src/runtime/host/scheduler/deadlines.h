// The deadlines of sleeps and timed waits. A thread is due once the virtual time has reached its
// deadline: it can then run, and times out unless its operation has become ready.
//
// In the functions, `waiting` is the set of blocked threads whose deadlines are in the future.
#pragma once

#include <array>

#include "runtime/host/model/virtual_clock.h"
#include "runtime_api/control_plan.h"

namespace heddle::runtime {

class Deadlines {
 public:
  // A longer wait may be a watchdog, which the heuristics avoid ending while other threads work.
  static constexpr uint64_t kMaxShortWaitNs = 1'000'000'000;

  struct Wait {
    uint64_t deadline_ns;
    uint64_t duration_ns;
    uint64_t initial_work_time_ns;  // TimeJumps::get_work_time_ns at the start.
    bool is_sleep;
    uint64_t clock_offset_ns;  // That of the thread at the start.
  };

  Deadlines(UndoLog& undo_log, VirtualClock& clock) : undo_log_(undo_log), clock_(clock) {}

  const ThreadSet& get_timed_threads() const { return timed_; }
  const ThreadSet& get_due_threads() const { return due_; }
  const Wait& get_wait(ThreadId thread) const { return waits_[thread]; }
  // Requires a member of `waiting`.
  const Wait& find_earliest_wait(const ThreadSet& waiting) const;
  bool has_sleeper(const ThreadSet& waiting) const;

  // `thread` has arrived at a timed operation.
  void start_wait(ThreadId thread, uint64_t deadline_ns, uint64_t work_time_ns, bool is_sleep);
  // `thread` executes that operation.
  void end_wait(ThreadId thread) {
    undo_log_.erase_thread(timed_, thread);
    undo_log_.erase_thread(due_, thread);
    undo_log_.erase_thread(with_possible_stall_, thread);
    undo_log_.erase_thread(known_due_, thread);
  }
  // Whether take_newly_due_threads and record_possible_stalls would have no effect.
  bool is_known(const ThreadSet& waiting) const {
    return ((due_ - known_due_) | (waiting - with_possible_stall_)).empty();
  }
  // Returns each due thread once per wait.
  ThreadSet take_newly_due_threads() {
    const ThreadSet threads = due_ - known_due_;
    if (!threads.empty()) undo_log_.modify(known_due_) = known_due_ | threads;
    return threads;
  }

  // A thread that is disabled as spinning at a sleep stands for one that repeats the sleep. When it
  // is no longer among the `spinning` threads, its deadline is that of the current repetition.
  void repeat_sleep(ThreadId thread) { undo_log_.insert_thread(repeating_, thread); }
  void end_repetitions(const ThreadSet& spinning);
  // The waiting `sleepers` repeat their sleeps until the first of them is in its last repetition
  // that ends before `limit_ns`. Returns those whose deadlines have moved. The caller must then
  // advance the time to the earliest deadline.
  ThreadSet skip_repetitions(const ThreadSet& sleepers, uint64_t limit_ns);

  // Advances the virtual time to `time_ns`.
  void advance_time(uint64_t time_ns);
  // The time of a reading of the clock passes: 1 ns if `is_equal`.
  void add_reading(const VirtualClock::Reading& reading, bool is_equal, const ThreadSet& waiting);

  // For a control schedule. Takes back the time since `begin_ns` for the deadlines of all threads
  // but `observer`. The readings and absolute deadlines of a thread are ahead by its clock offset.
  void hide_time(uint64_t begin_ns, ThreadId observer);
  uint64_t get_clock_offset_ns(ThreadId thread) const { return clock_offsets_ns_[thread]; }
  // From now on, `threads` have a clock offset of at least `offset_ns`.
  void raise_clock_offsets(const ThreadSet& threads, uint64_t offset_ns);
  // Call this before the first thread creation.
  void set_clock_lead(const runtime_api::ClockLead& lead) { clock_lead_ = lead; }
  void inherit_clock_offset(ThreadId parent, ThreadId child);

  // A stall of each member of `waiting` is possible at `step`.
  void record_possible_stalls(uint32_t step, const ThreadSet& waiting);
  // The first such step in the current wait of `thread`.
  uint32_t get_first_stall_step(ThreadId thread) const { return first_stall_steps_[thread]; }

  // The time has advanced from `begin_ns` while `running_thread` ran, although the `enabled`
  // threads, and those of `waiting` from their deadlines on, could have run. Returns the longest
  // time for which one of them has been stalled since it last ran.
  uint64_t add_stall(uint64_t begin_ns, ThreadId running_thread, const ThreadSet& enabled,
                     const ThreadSet& waiting);
  // The longest time for which one of `threads` has been stalled since it last ran.
  uint64_t find_longest_stall_ns(const ThreadSet& threads) const;
  void record_thread_switch(ThreadId thread) {
    if (stalls_ns_[thread] != 0) undo_log_.modify(stalls_ns_[thread]) = 0;
  }

 private:
  // Moves the deadline of `thread` to its first repetition from `time_ns` on. Returns whether it
  // has moved.
  bool repeat_sleep_until(ThreadId thread, uint64_t time_ns);
  void update_due_threads();

  UndoLog& undo_log_;
  VirtualClock& clock_;
  runtime_api::ClockLead clock_lead_;  // Only a control schedule, which is never undone, has one.
  ThreadSet timed_;
  ThreadSet due_;
  ThreadSet known_due_;  // Returned by take_newly_due_threads in their current wait.
  ThreadSet repeating_;
  ThreadSet with_possible_stall_;  // In their current wait.
  std::array<Wait, kMaxThreadCount> waits_{};
  std::array<uint64_t, kMaxThreadCount> stalls_ns_{};
  std::array<uint64_t, kMaxThreadCount> clock_offsets_ns_{};
  std::array<uint64_t, kMaxThreadCount> first_stall_steps_{};  // Only results depend on these.
};

}  // namespace heddle::runtime
