// Runs a thread on the Machine from one visible operation to the next, and answers its services and
// silent operations on the way.
#pragma once

#include "runtime/host/scheduler/operation_executor.h"
#include "runtime/host/scheduler/service_executor.h"
#include "runtime/host/shadow/access_union.h"

namespace heddle::runtime {

class ThreadRunner {
 public:
  ThreadRunner(ScheduleState& state, LoopPolicy& loops, TimePolicy& time,
               OperationExecutor& operations, ServiceExecutor& services)
      : state_(state), loops_(loops), time_(time), operations_(operations), services_(services) {}

  // Runs `thread` from `reply` until its next visible operation, its end or the end of the
  // schedule.
  void run_thread(ThreadId thread, Word reply);
  // Returns null unless that has taken exactly one segment, which has ended at a visible operation.
  const SegmentResult* get_only_segment() const { return only_segment_; }

  // Runs the guest function at `address` below the stack frames of the suspended `thread`. It is
  // code of the kernel model, which makes no checked access, so neither the detector nor a policy
  // sees its segments. Returns false if it has ended the schedule.
  [[gnu::noinline]] bool run_hook(ThreadId thread, uint64_t address, Word first_reply);

 private:
  bool run_segments(ThreadId thread, Word reply);
  [[gnu::noinline]] Word execute_silent_operation(ThreadId thread) {
    return operations_.execute_operation(thread, nullptr);
  }
  bool suspend_endless_child(ThreadId thread);
  [[gnu::noinline]] const SegmentResult& join_parts(ThreadId thread,
                                                    const SegmentResult& first_part);
  [[gnu::noinline]] void check_service_loop(ThreadId thread, uint64_t service_count,
                                            bool has_shared_write);

  ScheduleState& state_;
  LoopPolicy& loops_;
  TimePolicy& time_;
  OperationExecutor& operations_;
  ServiceExecutor& services_;

  // These last for one step.
  uint64_t service_loop_state_hash_ = 0;
  const SegmentResult* only_segment_ = nullptr;
  uint64_t arrival_hash_ = 0;
  SegmentResult joined_segment_;
  AccessUnion joined_accesses_;
};

}  // namespace heddle::runtime
