// The requests that are not visible operations.

#include "runtime/host/model/atomic.h"
#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

std::optional<Word> Scheduler::execute_service(ThreadId thread) {
  const Request& request = threads_[thread].request;
  HappensBefore& happens_before = sync_.happens_before;
  const auto acquire_object = [&](uint64_t address) {
    sync_.acquire_clock(thread, sync_.get_object(address).clock);
  };
  const auto release_object = [&](uint64_t address) {
    happens_before.release_clock(thread, sync_.get_object(address).clock);
  };
  const auto add_heap_event = [&](AccessKind kind, uint64_t size) {
    if (!is_detecting_) return;
    detector_.add_heap_event(get_accessor(thread), kind, {request.object, request.object + size},
                             threads_[thread].context);
  };
  // A free happens before the next allocation of the block. The object is in the block's header.
  const uint64_t block_object = request.object - 1;

  switch (request.header.service) {
    case Service::kEndThread:
      if (sync_.unfinished_threads.size() == 1) {
        for (ThreadId other = 0; other < sync_.thread_count; ++other) acquire_object(other);
        return 0;
      }
      if (is_detecting_) detector_.check_ended_thread(thread);
      release_object(thread);
      undo_log_.modify(sync_.unfinished_threads).erase(thread);
      spins_.note_thread_end();
      blocked_.invalidate_threads(blocked_.get_threads());
      return std::nullopt;
    case Service::kReuseTls:
      undo_log_.modify(threads_[request.value].context).tls_donor = request.operand;
      detector_.transfer_tls(request.operand, request.value);
      return 0;
    case Service::kFence:
      execute_fence(sync_, thread, request.header.order);
      return 0;
    case Service::kProcessFence:
      execute_process_fence(sync_, thread);
      return 0;
    case Service::kInterruptThread:
      return static_cast<Word>(interrupt_thread(request.value, request.object, request.operand));
    case Service::kOfferDeviation: {
      const auto kind = static_cast<ChoiceKind>(request.value);
      const auto count = static_cast<uint32_t>(request.operand);
      const std::optional<uint32_t> index =
          kind < FirstCalls::kFirstKind
              ? sync_.deviations.offer(kind, count)
              : offer_at_first_call(kind, threads_[thread].context, count);
      if (index) heap_reuse_.resume_step(thread);
      return index ? *index + 1 : 0;
    }
    case Service::kHasFailedSpuriously:
      return sync_.deviations.is_taken(ChoiceKind::kSpuriousEvent);
    case Service::kAcquire:
      acquire_object(request.object);
      return request.value;
    case Service::kRelease:
      release_object(request.object);
      return request.value;
    case Service::kReturnValue:
      return request.value;
    case Service::kReportChange:
      spins_.note_change(thread, request.object, sync_.get_object(request.object));
      spins_.note_side_effect(thread);
      polling_loops_.note_progress();
      blocked_.invalidate_threads(sync_.get_object(request.object).dependents);
      return 0;
    case Service::kReadClock:
      return request.value != 0 ? read_program_clock(threads_[thread].context) : read_clock_ns();
    case Service::kOfferDelay:
      return offer_timer_delay(static_cast<uint64_t>(request.value), threads_[thread].context);
    case Service::kReportFailedCheck:
      time_jumps_.note_failed_check();
      return 0;
    case Service::kNoteException:
      throw_sites_.add_site(
          {request.object, stacks_.find_stack_index(thread, threads_[thread].context), thread});
      return 0;
    case Service::kReportException:
      throw_sites_.report_exception(request.object);
      return 0;
    case Service::kReportPathQuery:
      undo_log_.modify(progress_).queried_name_mask |= static_cast<uint64_t>(request.value);
      return 0;
    case Service::kReadCpuClock:
      read_clock_ns();
      return request.value < kMaxThreadCount
                 ? sync_.clock.get_thread_cpu_time_ns(static_cast<ThreadId>(request.value))
                 : sync_.clock.get_process_cpu_time_ns();
    case Service::kAllocatePages:
      acquire_object(block_object);
      add_heap_event(AccessKind::kAllocate, request.value);
      return 0;
    case Service::kFreePages:
      add_heap_event(AccessKind::kFree, request.value);
      release_object(block_object);
      return 0;
    case Service::kProtectPages:  // The machine has applied it.
      return 0;
    case Service::kDiscardPages:
    case Service::kAccessMapping:
    case Service::kRevokeAccess:
    case Service::kAliasPages:
      execute_mapping_service(thread);
      return 0;
    case Service::kReleaseAddresses:
      sync_.unmappings.add_store(
          thread, {request.object, request.object + static_cast<uint64_t>(request.operand)});
      return request.value;
    case Service::kAcquireAddresses: {
      VectorClock& clock = *undo_log_.allocate<VectorClock>() = {};
      sync_.unmappings.move_clocks(
          {request.object, request.object + static_cast<uint64_t>(request.operand)}, clock);
      sync_.acquire_clock(thread, clock);
      return request.value;
    }
    case Service::kDoubleFree:
      add_heap_event(AccessKind::kUseAfterFree, 1);
      return 0;
    case Service::kInvalidIndex:
      if (is_detecting_) {
        detector_.add_invalid_index(thread, static_cast<int64_t>(request.value), request.operand,
                                    threads_[thread].context);
      }
      return 0;
    case Service::kIgnoreAccesses:
      detector_.change_ignore_depth(thread, static_cast<int64_t>(request.value));
      return 0;
    case Service::kIgnoreRange:
      detector_.ignore_range(
          {request.object, request.object + static_cast<uint64_t>(request.value)});
      return 0;
    default:
      ending_ = Ending::kRequest;
      return std::nullopt;
  }
}

std::optional<uint32_t> Scheduler::offer_at_first_call(ChoiceKind kind, const Context& context,
                                                       uint32_t count) {
  if (progress_.step_count == 0 || !sync_.deviations.can_append_offer(kind, count)) {
    return std::nullopt;
  }
  const uint32_t stack_group = call_stacks_.get_group(intern_call_stack(context));
  if (!first_calls_.record_call(progress_.previous_thread, stack_group, kind)) return std::nullopt;
  return sync_.deviations.append_offer(kind, count);
}

}  // namespace heddle::runtime
