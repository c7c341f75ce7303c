#include "runtime/host/scheduler/step_fusion.h"

#include <algorithm>

#include "runtime/host/detect/stack_lifetime.h"

namespace heddle::runtime {
namespace {

constexpr uint32_t kMinFusedStepCount = 32;
constexpr uint32_t kMaxFusedStepCount = 8192;
// After a loop that cannot be fused, the search skips this many of its steps.
constexpr int32_t kSkippedStepCount = 128;
// A loop is not fused any more after this many failures, and one per kSuccessesPerFailure.
constexpr uint32_t kMaxFailureCount = 4;
constexpr uint32_t kSuccessesPerFailure = 1024;
// After this many runs that have failed, a schedule runs without fusion.
constexpr uint32_t kMaxFailedRunCount = 2;

}  // namespace

void StepFusion::enter_loop(ThreadId thread, uint32_t period) {
  repeated_step_counts_ = PeriodVector{} - kSkippedStepCount;
  uint32_t hash = 0;
  for (uint32_t index = 0; index < period; ++index) hash += recent_sites_[index];
  history_ = &histories_[hash % histories_.size()];
  if (failed_run_count_ >= kMaxFailedRunCount ||
      history_->failure_count >=
          kMaxFailureCount + history_->success_count / kSuccessesPerFailure) {
    return;
  }
  phase_ = Phase::kRecording;
  thread_ = thread;
  plan_.period = period;
  position_ = 0;
}

void StepFusion::abandon_loop() {
  if (is_unconfirmed()) state_.ending = Ending::kFailedSpeculation;
  // A loop that has been fused may be followed by another one at the same site.
  if (phase_ == Phase::kReady) repeated_step_counts_ = PeriodVector{};
  phase_ = Phase::kSearching;
  state_.is_step_fused = false;
}

void StepFusion::end_schedule() {
  leave_loop();
  // A prediction may have failed because of a wrong response.
  if (state_.sync.machine.is_predicted()) return;
  if (state_.ending != Ending::kFailedSpeculation) {
    failed_run_count_ = 0;
    return;
  }
  ++failed_run_count_;
  const ThreadId thread = state_.get_running_thread();
  if (histories_by_thread_[thread] != nullptr) ++histories_by_thread_[thread]->failure_count;
}

void StepFusion::resume_after_rollback() {
  phase_ = Phase::kSearching;
  state_.is_step_fused = false;
  repeated_step_counts_ = recent_sites_ = PeriodVector{};
}

LoopStep::Site StepFusion::get_current_site() const {
  const SuspendedThread& suspended = state_.threads[thread_];
  return {suspended.context, suspended.request, state_.detector.get_shared_frames(thread_)};
}

bool StepFusion::can_fuse_operation(const SuspendedThread& suspended) const {
  const auto& [request, context, object] = suspended;
  const RequestHeader& header = request.header;
  return header.service == Service::kNone && is_atomic_operation(header.operation) &&
         !is_plain_access(header) && !header.is_silent && header.size <= sizeof(uint64_t) &&
         (header.atomic_flags & kLargeObjectFlag) == 0 && object->dependents.empty() &&
         get_stack_range(thread_, context).contains(context.rsp) &&
         !get_dead_range(get_thread_area(thread_, context), &context).contains(request.object) &&
         !state_.detector.get_watched_granules().intersects(
             {request.object, request.object + header.size});
}

bool StepFusion::can_fuse_step(const LoopStep& step, const SegmentResult& segment) const {
  const SyncState& sync = state_.sync;
  const RequestHeader& header = request_.header;
  // Later steps could read the stores, or follow the fences of machine instructions.
  const bool is_barrier =
      (header.atomic_flags & kX86OrderFlag) != 0 && header.operation != OperationKind::kAtomicLoad;
  if (sync.has_weak_memory() &&
      (is_barrier || (step.effect.is_write && sync.unfinished_threads.size() > 1))) {
    return false;
  }
  const bool may_fail = step.effect.is_write && (header.atomic_flags & kWeakExchangeFlag) != 0;
  return (!may_fail || state_.has_passed_switch_steps()) && segment.has_few_accesses &&
         segment.access_count <= kMaxFusedAccessCount && segment.heap_activity.is_empty() &&
         segment.watched_accesses.empty();
}

bool StepFusion::begin_step(ThreadId thread, uint32_t max_step_count) {
  const SuspendedThread& suspended = state_.threads[thread_];
  if (thread != thread_ || state_.sync.pending_wakeup.count != 0) {
    abandon_loop();
    return false;
  }
  if (phase_ == Phase::kFusing) return true;
  LoopStep::Site& site = plan_.steps[position_].site;
  if (phase_ == Phase::kRecording) {
    site = get_current_site();
    objects_[position_] = suspended.object;
  }
  if (!can_fuse_operation(suspended) || site != get_current_site()) {
    abandon_loop();
    return false;
  }
  request_ = suspended.request;
  return phase_ == Phase::kReady && position_ == 0 && start_fusion(max_step_count);
}

void StepFusion::compare_step(const SegmentResult* segment) {
  if (segment == nullptr || state_.ending) return abandon_loop();
  const NewestAtomicResult operation =
      compute_newest_result(request_, state_.spins.get_last_state(thread_));
  plan_.object_states[position_] = operation.state;
  LoopStep step{.effect = operation.effect, .accesses = summarize_accesses(*segment)};
  if (!can_fuse_step(step, *segment)) return abandon_loop();
  LoopStep& planned = plan_.steps[position_];
  if (phase_ == Phase::kRecording) {
    planned.effect = step.effect;
    planned.accesses = step.accesses;
    segments_[position_] = *segment;
  } else {
    // PollingLoops would need the accesses.
    if (plan_.has_change && loops_.get_polling_loops().is_repeating_without_progress()) {
      return abandon_loop();
    }
    if (plan_.has_change) step.accesses = {.has_shared_write = segment->has_shared_write};
    if (step.effect != planned.effect || step.accesses != planned.accesses) return abandon_loop();
  }
  if (++position_ == plan_.period) finish_iteration();
}

void StepFusion::finish_iteration() {
  position_ = 0;
  if (phase_ == Phase::kConfirming) ++history_->success_count;
  if (phase_ != Phase::kRecording) {
    phase_ = Phase::kReady;
    return;
  }
  phase_ = Phase::kComparing;
  is_last_fusion_ = false;
  plan_.has_change =
      std::ranges::any_of(plan_.get_steps(), &AtomicEffect::is_changed, &LoopStep::effect);
  if (!plan_.has_change) return;
  for (LoopStep& step : plan_.steps) step.accesses.hash = step.accesses.count = 0;
}

uint32_t StepFusion::choose_step_count(uint32_t max_step_count) const {
  const uint32_t step = state_.progress.step_count;
  const uint64_t starvation_step = loops_.get_starvation_step();
  uint64_t count = std::min({uint64_t{max_step_count},
                             starvation_step - std::min<uint64_t>(starvation_step, step),
                             time_.count_fusible_steps(!plan_.has_change)});
  for (uint32_t position = 0; position < plan_.period; ++position) {
    if (plan_.steps[position].effect.is_changed) continue;
    count = std::min(count, loops_.get_polling_loops().count_fusible_steps(
                                step, objects_[position]->use_counts, plan_.has_change));
  }
  const uint32_t confirmation_count = 2 * plan_.period;
  if (count < kMinFusedStepCount + confirmation_count) return 0;
  count = std::min<uint64_t>(count - confirmation_count, kMaxFusedStepCount);
  // The count is in the key of the segment, so it keeps only its 3 highest bits. A failure may be
  // due to a loop that ends right after the fused steps.
  count -= count % (std::bit_floor(count) / 4) + history_->failure_count % 3 * confirmation_count;
  return count - count % plan_.period;
}

bool StepFusion::choose_comparison() {
  const auto get_hash = [&](uint32_t distance) {
    return state_.spins.get_arrival_hash(thread_, distance);
  };
  plan_.compares_stacks = false;
  bool can_compare_stacks = true;
  for (uint32_t distance = 0; distance < plan_.period; ++distance) {
    const uint32_t position = (plan_.period - distance) % plan_.period;
    const bool is_typical =
        is_typical_of_spin(std::bit_cast<RequestHeader>(plan_.steps[position].site.header));
    plan_.arrival_hashes[position] = is_typical ? 0 : get_hash(distance);
    can_compare_stacks &= is_typical || get_hash(distance) == get_hash(distance + plan_.period);
    for (uint32_t offset = 1; offset <= plan_.period; ++offset) {
      plan_.compares_stacks |= get_hash(distance) == get_hash(distance + offset);
    }
  }
  return can_compare_stacks || !plan_.compares_stacks;
}

bool StepFusion::start_fusion(uint32_t max_step_count) {
  if (is_last_fusion_) {
    // The next loop at this site, if any, needs a few steps to become as steady as this one was.
    abandon_loop();
    return false;
  }
  plan_.max_step_count = choose_step_count(max_step_count);
  if (plan_.max_step_count == 0 || !state_.spins.is_steady(thread_) || !choose_comparison()) {
    return false;
  }
  if (plan_.has_change && state_.spins.get_backoff_loops().is_iterating(thread_)) return false;
  plan_.first_request = request_;
  plan_.checks_frames = state_.is_detecting && state_.detector.has_shared_stack(thread_);
  histories_by_thread_[thread_] = history_;
  SuspendedThread& suspended = state_.undo_log.modify(state_.threads[thread_]);
  const SegmentResult& result =
      state_.sync.machine.run_fused_steps(thread_, suspended.context, plan_);
  if (result.request.header.service == Service::kNeedsReplay) {
    state_.end_schedule(thread_, result.request);
    return false;
  }
  const FusedSteps* steps = result.fused_steps;
  if (steps != nullptr && steps->step_count == 0) {
    phase_ = Phase::kSearching;
    return false;
  }
  phase_ = Phase::kFusing;
  if (steps == nullptr || !state_.spins.add_fused_steps(thread_, plan_, *steps)) {
    abandon_loop();
    return false;
  }

  remaining_step_count_ = steps->step_count;
  is_last_fusion_ = steps->step_count != plan_.max_step_count;
  state_.is_step_fused = true;
  suspended.context = result.context;
  suspended.request = result.request;
  state_.progress.fused_step_count += steps->step_count;
  state_.progress.steps_fingerprint.append_steps(steps->fingerprint, steps->step_count);
  if (VirtualClock& clock = state_.sync.clock; clock.has_recent_reading()) {
    clock.record_accesses(result.access_count + steps->step_count);
  }
  if (state_.is_detecting) {
    state_.detector.add_segment(state_.get_accessor(thread_), result.accesses,
                                result.memoized_accesses, {});
  }
  return true;
}

void StepFusion::apply_fused_step() {
  const SuspendedThread& suspended = state_.threads[thread_];
  const Operation operation{state_.sync, thread_, suspended.request, *suspended.object};
  const bool is_changed = plan_.steps[position_].effect.is_changed;
  if (is_changed) time_.record_change(operation);
  time_.record_step(operation, is_changed, 0);
  loops_.record_possible_poll(operation, is_changed);
  loops_.record_possible_scan(segments_[position_]);
  if (plan_.period != 1) move_to_position(position_ + 1 == plan_.period ? 0 : position_ + 1);
  if (--remaining_step_count_ != 0) return;
  phase_ = Phase::kConfirming;
  state_.is_step_fused = false;
}

uint32_t StepFusion::skip_fused_steps(uint32_t max_count) {
  // The last steps show whether a limit has been passed.
  constexpr uint32_t kLastStepCount = TimeSlices::kCheckStepCount + kMaxFusedPeriod;
  TimeSlices& slices = time_.get_time_slices();
  const bool is_sliced = slices.is_tracked(thread_);
  if (position_ != 0 || plan_.has_change || remaining_step_count_ <= kLastStepCount ||
      (is_sliced && !slices.is_polling_steadily(thread_)) ||
      loops_.get_ineffective_yields().is_active()) {
    return 0;
  }
  const uint32_t step = state_.progress.step_count;
  std::array<UseCounts*, kMaxFusedPeriod> use_counts{};
  for (uint32_t position = 0; position < plan_.period; ++position) {
    use_counts[position] = &objects_[position]->use_counts;
  }
  const uint32_t count =
      plan_.period *
      loops_.get_polling_loops().skip_idle_iterations(
          step, std::span(use_counts).first(plan_.period),
          std::min(max_count, remaining_step_count_ - kLastStepCount) / plan_.period);
  if (is_sliced) {
    slices.skip_idle_steps(thread_, count);
    loops_.get_step_sites().repeat_steps(step, count, plan_.period);
  }
  remaining_step_count_ -= count;
  return count;
}

// The other registers and operands are those after the last fused step.
void StepFusion::move_to_position(uint32_t position) {
  position_ = position;
  const LoopStep::Site& site = plan_.steps[position].site;
  auto& [request, context, object] = state_.threads[thread_];
  request.header = std::bit_cast<RequestHeader>(site.header);
  request.object = site.object;
  context.rip = site.rip;
  context.rsp = site.rsp;
  object = objects_[position];
}

}  // namespace heddle::runtime
