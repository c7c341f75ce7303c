// Calls of several threads on one FILE interleave, but whether a second thread uses a stream is
// known only at the end of the schedule. So the first calls on every stream are steps, and those on
// a stream that stays private lose their preemptions afterwards.
#pragma once

#include <array>

#include "runtime/abi/kernel_command.h"
#include "runtime/host/support/stable_map.h"
#include "runtime/host/support/undo_list.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

class StreamCalls {
 public:
  struct Call {
    uint64_t stream_address;
    ThreadId thread;
    uint32_t step;
    bool is_exposed;  // See KernelCommand::kUseStream.
    bool is_step;     // False for flockfile, which has a step of its own.
    bool is_alone;    // Whether all other threads have ended.
  };

  explicit StreamCalls(UndoLog& undo_log) : undo_log_(undo_log) {}

  void reset_stream(uint64_t address, ThreadId thread);
  // `thread` has changed an object, by which it can pass its streams to other threads.
  void record_publication(ThreadId thread) {
    if (!recent_openers_.contains(thread)) return;
    undo_log_.erase_thread(recent_openers_, thread);
    ++undo_log_.modify(publication_counts_[thread]);
  }
  // Returns StreamReplyFlag values.
  uint8_t add_call(const Call& call);

  void remove_private_switch_points(std::vector<SwitchPointSpan>& spans) const;
  // Whether a shared stream has had calls without steps while it was private, or exposed calls
  // whose preemptions an ancestor of `prefix` may have lost.
  bool has_reached_loop_limit(const Prefix& prefix) const;

 private:
  // Times max_loop_iterations, the consecutive calls on a private stream that are steps.
  static constexpr uint64_t kPrivateStepsPerIteration = 32;

  struct Stream {
    uint64_t call_count;          // Since the last calls without steps.
    uint64_t exposed_call_count;  // Among those.
    uint64_t publication_count;   // Of its opener, at the reset.
    ThreadId first_user = ThreadSet::kEnd;
    uint32_t limited_step;  // Of the last exposed call beyond the limit, or 0.
    uint32_t sharing_step;  // Of the second user's first call.
    bool is_shared;
    bool has_unscheduled_calls;
  };

  struct PrivateStep {
    uint64_t step;
    const Stream* stream;
  };

  UndoLog& undo_log_;
  StableMap<Stream*> streams_by_address_;
  UndoList<PrivateStep> private_steps_;
  ThreadSet recent_openers_;  // The threads that have reset a stream since their last publication.
  std::array<uint64_t, kMaxThreadCount> publication_counts_{};  // Only of such threads.
  uint64_t has_reached_loop_limit_ = 0;
};

}  // namespace heddle::runtime
