// What a control schedule must repeat of a schedule with a failed check, and what it has repeated.
#pragma once

#include <cstdint>
#include <vector>

#include "search/schedule/prefix.h"
#include "search/schedule/thread_set.h"

namespace heddle::runtime_api {

// Other times change step numbers and heap addresses, so a control schedule cannot use those.
struct StepIdentity {
  uint64_t site_hash = 0;  // Of the thread and the call stack of its operation.
  uint64_t ordinal = 0;    // Among the steps with that hash, from 1. 0 stands for no step.

  bool operator==(const StepIdentity&) const = default;
};

// From the creation of `timer_thread` on, the clocks of `threads` are `duration_ns` ahead, as if
// the stalls had preceded their readings.
struct ClockLead {
  ThreadSet threads;          // Those that a stall beyond max_stall has delayed.
  uint64_t duration_ns = 0;   // Of all such stalls.
  uint64_t timer_thread = 0;  // The thread that the first one has woken.
};

// The steps before the last stall beyond max_stall. Both lists have the latest step first.
struct StallHistory {
  static constexpr size_t kMaxStepCount = 64;

  struct Reading {
    StepIdentity step;
    uint64_t later_step_count = 0;  // Those of `thread` between `step` and the stall.
  };

  ThreadId thread = 0;  // The default choice at the stall.
  StepIdentity next_step;
  std::vector<StepIdentity> earlier_steps;  // Of `thread`.
  std::vector<Reading> readings;            // The steps of any thread that have read the clock.

  void visit_fields(auto& visit) { visit(thread, next_step, earlier_steps, readings); }
};

struct ControlPlan {
  static constexpr uint32_t kNoStep = UINT32_MAX;

  Prefix entries;  // Those up to the failed check.
  // For each of `entries`, the operation of the thread that was the default choice at its step.
  std::vector<StepIdentity> default_steps;
  std::vector<StepIdentity> long_stalls;  // The waits that a stall beyond max_stall has ended.
  // The first step at which a wait timed out because such time had passed in another thread.
  uint32_t first_indirect_timeout_step = kNoStep;
  ClockLead clock_lead;

  ThreadId failing_thread = 0;
  StepIdentity failing_step;
  // That thread's last atomic read or lock of an object that another thread had used. Its later
  // steps may only report the failure.
  StepIdentity last_shared_read;
  ThreadSet clock_readers;  // The threads that have read the clock since the first long stall.
  StallHistory stall_history;

  // The executor sets these two. The clock is clock_lead.duration_ns ahead at this many of the
  // latest stall_history.readings.
  uint64_t advanced_reading_count = 0;
  uint64_t max_reading_delay_ns = UINT64_MAX;  // For each ChoiceKind::kLateReading.

  void visit_fields(auto& visit) {
    visit(entries, default_steps, long_stalls, first_indirect_timeout_step, clock_lead,
          failing_thread, failing_step, last_shared_read, clock_readers, stall_history,
          advanced_reading_count, max_reading_delay_ns);
  }
};

struct ControlConformance {
  // How far the plan's failing_thread has come.
  enum class Progress : uint32_t { kBeforeLastSharedRead, kAfterLastSharedRead, kAfterFailingStep };

  uint32_t first_missed_step = ControlPlan::kNoStep;  // Of the plan's entries.
  Progress progress = Progress::kBeforeLastSharedRead;
  // Of the segments of all threads but stall_history.thread, until its next_step.
  uint64_t segments_hash = 0;
};

}  // namespace heddle::runtime_api
