#include "runtime/host/scheduler/service_executor.h"

#include "runtime/host/detect/accepted_code.h"
#include "runtime/host/model/atomic.h"

namespace heddle::runtime {

std::optional<Word> ServiceExecutor::execute_service(ThreadId thread) {
  const Request& request = state_.threads[thread].request;
  HappensBefore& happens_before = state_.sync.happens_before;
  const auto acquire_object = [&](uint64_t address) {
    state_.sync.acquire_clock(thread, state_.sync.get_object(address).clock);
  };
  const auto release_object = [&](uint64_t address) {
    happens_before.release_clock(thread, state_.sync.get_object(address).clock);
  };
  const auto add_heap_event = [&](AccessKind kind, uint64_t size) {
    if (!state_.is_detecting) return;
    state_.detector.add_heap_event(state_.get_accessor(thread), kind,
                                   {request.object, request.object + size},
                                   state_.threads[thread].context);
  };
  // A free happens before the next allocation of the block. The object is in the block's header.
  const uint64_t block_object = request.object - 1;

  switch (request.header.service) {
    case Service::kEndThread:
      if (const ThreadSet& threads = state_.processes.get_selected_threads();
          ((state_.sync.unfinished_threads & threads) - state_.sync.kernel_threads).size() == 1) {
        for (ThreadId other : threads) acquire_object(other);
        return 0;
      }
      if (state_.is_detecting) state_.detector.check_ended_thread(thread);
      release_object(thread);
      [[fallthrough]];
    case Service::kLeaveProcess:
      end_thread(thread);
      return std::nullopt;
    case Service::kInheritPages:
    case Service::kClaimPages:
    case Service::kChangeMapping:
    case Service::kCopyProcess:
    case Service::kNoteForkSite:
    case Service::kClassifyFailure:
    case Service::kStopProcess:
    case Service::kReadProcessWord:
    case Service::kFindInheritance:
    case Service::kEndProcess:
    case Service::kRecycleProcess:
    case Service::kRecordSharedMapping:
    case Service::kRecordKill:
    case Service::kReportRestriction:
      return execute_process_service(thread);
    case Service::kAssertion:
    case Service::kCrash:
      return handle_failure(thread);
    case Service::kDetachThread:
      state_.undo_log.insert_thread(state_.sync.released_threads, request.value);
      return 0;
    case Service::kReuseTls:
      state_.undo_log.erase_thread(state_.sync.released_threads, request.operand);
      state_.undo_log.modify(state_.threads[request.value].context).tls_source_thread =
          request.operand;
      state_.detector.transfer_tls(request.operand, request.value);
      return 0;
    case Service::kFence:
      execute_fence(state_.sync, thread, request.header.order);
      return 0;
    case Service::kProcessFence:
      execute_process_fence(state_.sync, thread);
      return 0;
    case Service::kInterruptThread:
      return static_cast<Word>(interrupt_thread(request.value, request.object, request.operand));
    case Service::kOfferDeviation: {
      if (state_.framework_phases.is_framework_call(thread, state_.threads[thread].context))
        return 0;
      const auto kind = static_cast<ChoiceKind>(request.value);
      const auto count = static_cast<uint32_t>(request.operand);
      const std::optional<uint32_t> index =
          kind < FirstCalls::kFirstKind
              ? state_.sync.deviations.offer(kind, count)
              : state_.offer_at_first_call(kind, state_.threads[thread].context, count);
      if (index) state_.heap_reuse.resume_step(thread);
      return index ? *index + 1 : 0;
    }
    case Service::kOfferFault:
      return faults_.offer_fault(thread);
    case Service::kIsExemptFromCrash:
      return faults_.is_exempt(thread, request.object == 0);
    case Service::kDescribeFault:
      faults_.add_note(thread);
      return 0;
    case Service::kSetStepHook:
      state_.undo_log.modify(state_.step_hook_address) = static_cast<uint64_t>(request.value);
      return 0;
    case Service::kHasFailedSpuriously:
      return state_.sync.deviations.is_taken(ChoiceKind::kSpuriousEvent);
    case Service::kAcquire:
      acquire_object(request.object);
      return request.value;
    case Service::kRelease:
      release_object(request.object);
      return request.value;
    case Service::kAcquireThread: {
      VectorClock& clock = *state_.undo_log.allocate<VectorClock>() = {};
      happens_before.release_clock(request.value, clock);
      state_.sync.acquire_clock(thread, clock);
      return 0;
    }
    case Service::kReturnValue:
      return request.value;
    case Service::kReportChange:
      state_.spins.record_change(thread, request.object, state_.sync.get_object(request.object));
      state_.spins.record_side_effect(thread);
      loops_.get_polling_loops().record_progress();
      state_.blocked.invalidate_threads(state_.sync.get_object(request.object).dependents);
      return 0;
    case Service::kReadClock: {
      const auto source = static_cast<ReadingSource>(request.value);
      if (source == ReadingSource::kKernel) return time_.read_clock_ns();
      return time_.read_program_clock(state_.threads[thread].context,
                                      source == ReadingSource::kProgram);
    }
    case Service::kCountElapsedDays:
      return state_.sync.clock.get_time_ns() / kDayNs;
    case Service::kOfferDelay:
      return time_.offer_timer_delay(static_cast<uint64_t>(request.value),
                                     state_.threads[thread].context);
    case Service::kControlLeakCheck:
      state_.leak_check.execute_command(thread);
      return 0;
    case Service::kReportFailedCheck:
      time_.record_failed_check();
      return 0;
    case Service::kNoteException:
      throw_sites_.add_site({request.object,
                             state_.stacks.find_stack_index(thread, state_.threads[thread].context),
                             thread});
      return 0;
    case Service::kReportException:
      throw_sites_.report_exception(request.object);
      return 0;
    case Service::kReportPathQuery:
      state_.undo_log.modify(state_.progress).queried_name_mask |=
          static_cast<uint64_t>(request.value);
      return 0;
    case Service::kReportAbsentPath:
      absent_paths_.add_lookup(
          {state_.sync.machine.read_string(
               request.object, std::min<uint64_t>(request.value, runtime_api::kMaxAbsentPathBytes)),
           state_.progress.step_count});
      return 0;
    case Service::kReadCpuCount:
      state_.undo_log.modify(state_.progress).has_read_cpu_count = true;
      return state_.settings.cpu_count;
    case Service::kReadCpuClock:
      time_.read_clock_ns();
      return request.value < kMaxThreadCount
                 ? state_.sync.clock.get_thread_cpu_time_ns(static_cast<ThreadId>(request.value))
                 : state_.sync.clock.get_process_cpu_time_ns();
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
      state_.sync.unmappings.add_store(
          thread, {request.object, request.object + static_cast<uint64_t>(request.operand)});
      return request.value;
    case Service::kAcquireAddresses: {
      VectorClock& clock = *state_.undo_log.allocate<VectorClock>() = {};
      state_.sync.unmappings.move_clocks(
          {request.object, request.object + static_cast<uint64_t>(request.operand)}, clock);
      state_.sync.acquire_clock(thread, clock);
      return request.value;
    }
    case Service::kDoubleFree:
      add_heap_event(AccessKind::kUseAfterFree, 1);
      return 0;
    case Service::kInvalidIndex:
      if (state_.is_detecting) {
        state_.detector.add_invalid_index(thread, static_cast<int64_t>(request.value),
                                          request.operand, state_.threads[thread].context);
      }
      return 0;
    case Service::kIsInAcceptedCall:
      return has_accepted_frame(state_.stacks.get_table().get_stack(
          state_.stacks.find_stack_index(thread, state_.threads[thread].context)));
    case Service::kIgnoreAccesses:
      state_.detector.change_ignore_depth(thread, static_cast<int64_t>(request.value));
      return 0;
    case Service::kIgnoreRange:
      state_.detector.ignore_range(
          {request.object, request.object + static_cast<uint64_t>(request.value)});
      return 0;
    default:
      state_.ending = Ending::kRequest;
      return std::nullopt;
  }
}

}  // namespace heddle::runtime
