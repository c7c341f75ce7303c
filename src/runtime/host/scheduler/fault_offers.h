// The host's part of faults. The kernel model decides what a call can suffer; this class exempts
// calls, makes the offers deviations, and keeps the explanations for a trace.
#pragma once

#include <map>
#include <span>
#include <unordered_map>

#include "runtime/host/scheduler/schedule_state.h"

namespace heddle::runtime {

// Exempts the calls that have a frame in `modules`. Call it once, before the program runs.
void set_fault_free_code(std::span<const runtime_api::CodeRanges> modules);

class FaultOffers {
 public:
  explicit FaultOffers(ScheduleState& state) : state_(state) {}

  // These execute Service::kOfferFault and kDescribeFault. The first returns the reply, or nothing
  // if it has ended the schedule.
  std::optional<Word> offer_fault(ThreadId thread);
  void add_note(ThreadId thread);

  // `request` has Service::kEndByFault. Reads no guest memory if the image is a recent one, so a
  // schedule with a crash can be predicted.
  runtime_api::CrashState read_crash_state(const Request& request) const;

  // Empty in a memoizing process, which makes no trace.
  const std::vector<runtime_api::FaultNote>& get_notes() const { return notes_; }

  // Whether the pending call of `thread` gets no fault.
  bool is_exempt(ThreadId thread, bool is_exit);

 private:
  ScheduleState& state_;
  std::vector<std::optional<bool>> are_stacks_suppressed_;  // By the index of the stack.
  mutable std::map<Word, std::string> images_by_hash_;
  mutable uint64_t cached_image_bytes_ = 0;
  // These are not in the undo log, so they change only while that is off.
  std::unordered_map<uint64_t, uint32_t> steps_by_change_id_;
  std::vector<runtime_api::FaultNote> notes_;
};

}  // namespace heddle::runtime
