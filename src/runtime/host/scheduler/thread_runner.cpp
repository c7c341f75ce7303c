#include "runtime/host/scheduler/thread_runner.h"

#include "runtime/host/model/atomic.h"
#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

// After this fraction of the services that a step may have, a repeated state is a hang.
constexpr uint64_t kServiceLoopDivisor = 8;
constexpr uint64_t kMaxServiceLoopLength = 256;

}  // namespace

void ThreadRunner::run_thread(ThreadId thread, Word reply) {
  bool is_suspended = run_segments(thread, reply);
  if (state_.step_hook_address != 0 && is_suspended) [[unlikely]] {
    is_suspended = run_hook(thread, state_.step_hook_address, 0);
    arrival_hash_ = hash_arrival(state_.threads[thread].context, state_.threads[thread].request);
  }
  state_.is_first_creation = false;
  state_.blocked.finish_step(thread);
  if (!is_suspended) return;
  const bool is_timed = state_.threads[thread].request.header.wait_mode == WaitMode::kTimed;
  loops_.record_arrival(arrival_hash_, time_.has_polled_clock());
  if (is_timed) time_.start_wait();
  loops_.offer_ineffective_yields();
  if (is_timed) time_.offer_ineffective_sleeps();
}

// Returns whether `thread` has reached a visible operation.
bool ThreadRunner::run_segments(ThreadId thread, Word reply) {
  SuspendedThread& suspended = state_.undo_log.modify(state_.threads[thread]);
  only_segment_ = nullptr;
  for (uint64_t service_count = 0, index = 0; !state_.ending; ++index) {
    const SegmentResult& first_part =
        state_.sync.machine.run_segment(thread, suspended.context, reply);
    const SegmentResult& segment =
        first_part.is_divisible ? join_parts(thread, first_part) : first_part;
    suspended.context = segment.context;
    suspended.request = segment.request;
    if (!state_.processes.is_child_selected())
      state_.progress.live_block_count += segment.heap_activity.live_block_change;
    if (FrameworkPhases::is_active()) {
      state_.heap_reuse.add_segment(thread,
                                    state_.framework_phases.filter_heap_activity(thread, segment));
    } else {
      state_.heap_reuse.add_segment(thread, segment.heap_activity);
    }
    if (state_.is_detecting) {
      if (!state_.sync.machine.is_predicted() || !segment.accesses.empty() ||
          !segment.watched_accesses.empty()) {
        state_.detector.add_segment(state_.get_accessor(thread), segment.accesses,
                                    segment.memoized_accesses, segment.watched_accesses);
      }
      if (segment.request.header.service < Service::kAssertion) {
        state_.detector.check_returned_frames(thread, segment.context);
      }
    }
    const bool has_shared_write = segment.has_shared_write;
    time_.record_segment(segment);
    loops_.record_segment(segment);

    const RequestHeader header = segment.request.header;
    restore_displaced_value(state_.sync);
    if (header.service != Service::kNone) {
      const std::optional<Word> result = services_.execute_service(thread);
      if (!result) return header.service == Service::kHang && suspend_endless_child(thread);
      reply = *result;
      if (++service_count >= state_.limits.get_max_service_count() / kServiceLoopDivisor) {
        check_service_loop(thread, service_count, has_shared_write);
      }
      continue;
    }
    if (segment.arrival.object == nullptr) {
      segment.arrival = {&state_.sync.get_object(0, segment.request.object),
                         hash_arrival(segment.context, segment.request)};
    }
    // In another schedule, the same segment may be one of another process.
    suspended.object = state_.processes.is_child_selected()
                           ? &state_.sync.get_object(segment.request.object)
                           : segment.arrival.object;
    arrival_hash_ = segment.arrival.hash;
    if (!header.is_silent || !state_.blocked.is_ready(thread)) {
      if (index == 0) only_segment_ = &segment;
      return true;
    }
    reply = execute_silent_operation(thread);
  }
  return false;
}

// `thread` has ended the schedule with a Service::kHang. If it is a child's and its loop is known
// to be infinite, the schedule goes on instead, since another process may kill it. Returns whether
// it does.
bool ThreadRunner::suspend_endless_child(ThreadId thread) {
  SuspendedThread& suspended = state_.threads[thread];
  if (!state_.processes.is_child_selected() || suspended.request.operand != runtime_api::kNoLimit)
    return false;
  // The memory of an unfinished segment is not memoized.
  if (state_.undo_log.is_logging()) {
    suspended.request = {{.service = Service::kNeedsReplay},
                         to_address("an infinite loop in a child")};
    return false;
  }
  state_.ending.reset();
  suspended.request.header = {.operation = OperationKind::kSleep};
  suspended.object = &state_.sync.get_object(0);
  arrival_hash_ = hash_arrival(suspended.context, suspended.request);
  return true;
}

bool ThreadRunner::run_hook(ThreadId thread, uint64_t address, Word first_reply) {
  constexpr uint64_t kRedZoneBytes = 128;
  only_segment_ = nullptr;
  SuspendedThread& suspended = state_.threads[thread];
  const Request pending_request = suspended.request;
  Context context = suspended.context;
  context.rsp = ((context.rsp - kRedZoneBytes) & -uint64_t{16}) - sizeof(uint64_t);
  context.rip = address;
  for (std::optional<Word> reply = first_reply; reply; reply = services_.execute_service(thread)) {
    const SegmentResult& segment = state_.sync.machine.run_segment(thread, context, *reply);
    context = segment.context;
    const bool has_finished = segment.request.header.service == Service::kEndHook;
    suspended.request = has_finished ? pending_request : segment.request;
    if (has_finished) return true;
  }
  return false;
}

// Runs the other parts of a divisible segment. Apart from the accesses, which are those of the last
// part, the result does not depend on where the machine has divided the segment.
const SegmentResult& ThreadRunner::join_parts(ThreadId thread, const SegmentResult& first_part) {
  SegmentResult& joined = joined_segment_ = first_part;
  const bool needs_access_hash =
      loops_.get_polling_loops().is_repeating_without_progress() || time_.is_control_schedule();
  const bool joins_accesses = needs_access_hash && !state_.sync.machine.is_predicted();
  while (true) {
    if (joins_accesses && joined.memoized_accesses != nullptr) {
      joined_accesses_.add_segment(*joined.memoized_accesses);
    } else if (joins_accesses) {
      for (const PageAccess& access : joined.accesses) joined_accesses_.add_access(access);
    }
    if (joined.request.header.service != Service::kEndPart) break;
    const SegmentResult earlier = joined;
    if (state_.is_detecting) {
      state_.detector.add_segment(state_.get_accessor(thread), earlier.accesses,
                                  earlier.memoized_accesses, {});
    }
    joined = state_.sync.machine.run_segment(thread, earlier.context, earlier.request.value);
    joined.has_shared_write |= earlier.has_shared_write;
    joined.heap_activity.add_activity(earlier.heap_activity);
    joined.access_count += earlier.access_count;
  }
  // Within one part, a free erases the earlier writes to its block.
  joined.has_shared_write |=
      joined.heap_activity.allocation_count != 0 || joined.heap_activity.free_count != 0;
  // A predicted part lacks its accesses, so their hash is a query.
  const auto take_hash = [&] { return joined_accesses_.take_hash(); };
  joined.access_hash =
      needs_access_hash ? state_.sync.machine.evaluate_query(joined.access_count, take_hash) : 0;
  return joined;
}

// Ends the schedule if a step with very many services repeats a state or reaches the limit.
void ThreadRunner::check_service_loop(ThreadId thread, uint64_t service_count,
                                      bool has_shared_write) {
  const auto& [request, context, object] = state_.threads[thread];
  const uint64_t address = context.rip - 1;
  const uint64_t max_count = state_.limits.get_max_service_count();
  const uint64_t index = service_count - max_count / kServiceLoopDivisor;
  const AddressRange stack = get_stack_range(thread, context);
  if (index < kMaxServiceLoopLength) {
    const bool is_comparable = !has_shared_write && request.header.service != Service::kReadClock &&
                               stack.contains(context.rsp);
    const uint64_t hash =
        is_comparable
            ? hash_words(context) ^ state_.sync.machine.hash_memory({context.rsp, stack.end})
            : 0;
    if (index == 0 || hash == 0) {
      service_loop_state_hash_ = hash;
    } else if (hash == service_loop_state_hash_) {
      state_.end_schedule(thread,
                          {{.service = Service::kHang}, to_address("infinite loop"), address});
    }
  } else if (service_count == max_count / runtime_api::kApproachDivisor) {
    state_.undo_log.modify(state_.approached_limits) |= runtime_api::kAccessLimit;
  } else if (service_count == max_count) {
    state_.end_schedule(thread,
                        {{.service = Service::kHang},
                         to_address("the fences, clock readings and other calls of a step exceed "
                                    "max_step_accesses / 2048"),
                         address,
                         runtime_api::kAccessLimit});
  }
}

}  // namespace heddle::runtime
