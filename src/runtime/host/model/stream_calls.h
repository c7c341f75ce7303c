// Calls of several threads on one FILE interleave, but whether a second thread uses a stream is
// known only at the end of the schedule. So the first calls on every stream are steps, and those on
// a stream that stays private lose their preemptions afterwards.
#pragma once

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

  void reset_stream(uint64_t address) { undo_log_.modify(streams_by_address_[address]) = nullptr; }
  // Returns StreamReplyFlag values.
  uint8_t add_call(const Call& call);

  void remove_private_switch_points(std::vector<SwitchPointSpan>& spans) const;
  // Whether a shared stream has had calls without steps while it was private.
  bool has_reached_loop_limit() const { return has_reached_loop_limit_ != 0; }

 private:
  // Times max_loop_iterations, the consecutive calls on a private stream that are steps.
  static constexpr uint64_t kPrivateStepsPerIteration = 32;
  // This many calls on an exposed stream keep their preemptions, since another thread may use the
  // stream only in a schedule that has such a preemption.
  static constexpr uint64_t kExposedStepCount = 4;

  struct Stream {
    uint64_t call_count;  // Since the last calls without steps.
    ThreadId first_user;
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
  uint64_t has_reached_loop_limit_ = 0;
};

}  // namespace heddle::runtime
