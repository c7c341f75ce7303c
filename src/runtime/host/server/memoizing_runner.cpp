// Runs all schedules in one process. Each starts from the state that the previous schedule had at
// the step where the two differ. It is predicted from an equivalent schedule if possible, and
// otherwise executed from memoized segments.

#include <algorithm>

#include "runtime/guest/kernel/faults/crash_image.h"
#include "runtime/guest/state.h"
#include "runtime/host/machine/memo/memoizing_machine.h"
#include "runtime/host/machine/native/crash_image_helper.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/signals.h"
#include "runtime/host/machine/native/timestamp_counter.h"
#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/machine/prediction/predicting_machine.h"
#include "runtime/host/scheduler/schedule_driver.h"
#include "runtime/host/server/guest_state.h"
#include "runtime/host/server/prediction_policy.h"
#include "runtime/host/server/run_ahead.h"
#include "runtime/host/server/schedule_runner.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime_api/snapshot_mismatch.h"

namespace heddle::runtime {
namespace {

class MemoizingRunner final : public ScheduleRunner, StepObserver {
  using BatchRequest = runtime_api::BatchRequest;
  using PhaseTimer = runtime_api::PhaseTimer;
  using ScheduleResult = runtime_api::ScheduleResult;
  using ScheduleStatus = runtime_api::ScheduleStatus;

 public:
  MemoizingRunner(const Context& start, uint64_t memory_budget_bytes,
                  const runtime_api::Session& session, const BatchRequest& first_request)
      : start_(start),
        is_recovery_(first_request.initial_state.crash_count != 0),
        machine_(native_machine_, counters_, memory_budget_bytes) {
    scheduler_.get_detector().enable_memoization();
    for (uint64_t address : session.watched_addresses)
      scheduler_.get_detector().watch_from_start(address);
    attach_helpers(scheduler_, discarded_output_);
    intercept_system_calls();
    start_watchdog(memory_budget_bytes);
    if (is_recovery_) {
      prepare_crash_image_memory();
    } else {
      run_native_steps(first_request.prefixes.front(), session.max_snapshot_step);
      if (session.expects_early_faults && fallback_reason_ == nullptr) {
        expected_fault_step_ = find_first_offered_fault_step();
      }
    }
    scheduler_.get_detector().end_native_watching();
    scheduler_.get_leak_check().find_global_variables();
    machine_.take_snapshot(scheduler_.get_detector(), undo_log_);
    undo_log_.start_logging();
    if (monitor_marking == MonitorMarking::kOff) scheduler_.enable_fusion();
    scheduler_.get_spin_detector().set_stack_hashing(SpinDetector::StackHashing::kLearning);
    add_checkpoint();
  }

  void run_schedule(const Prefix& prefix, const BatchRequest& request,
                    ScheduleResult& result) override {
    if (expected_fault_step_ < first_step_) {
      request_replay(kEarlyFaultOffer, result);
      result.first_fault_step = expected_fault_step_;
      result.initial_state_hash = initial_state_hash_;
      return;
    }
    if (const char* reason = find_fallback_reason(prefix)) {
      request_replay(reason, result);
      result.first_fault_step = find_first_fault_step(prefix);
      return;
    }
    const PhaseTimer timer(counters_[runtime_api::kTotalTicks]);
    const uint64_t miss_tick_count = machine_.get_miss_tick_count();
    if (is_recovery_) {
      select_initial_state(request.initial_state);
      compute_result(prefix, request, result);
    } else if (request.trace_detail == runtime_api::TraceDetail::kNone &&
               run_ahead_.take_result(prefix, result)) {
      ++counters_[runtime_api::kRunAheadUseCount];
    } else {
      compute_result(prefix, request, result);
      subtree_sizes_.record_schedule(prefix, machine_.get_miss_tick_count());
      // While the subtrees fit into the cache, the order of the schedules costs nothing.
      if (subtree_sizes_.exceeds_cache(machine_.get_kept_tick_count())) {
        // In a chain, the switches to other threads go to other executors.
        const ThreadId thread_count =
            subtree_sizes_.is_in_chain() ? 0 : scheduler_.get_sync_state().thread_count;
        run_ahead_.advance_peers(prefix, result.summary,
                                 machine_.get_miss_tick_count() - miss_tick_count, thread_count);
      }
    }
    result.initial_state_hash = initial_state_hash_;
    ++counters_[runtime_api::kScheduleCount];
  }

  std::span<const uint64_t> get_counters() const override { return counters_; }

  void begin_step() override {
    // A schedule that shares a suspect access must execute it again, to be suspected too.
    // Nor can a schedule continue from the end of another.
    const uint32_t step = scheduler_.get_progress().step_count;
    if (step <= last_checkpoint_step_ && step > checkpoints_.back().step &&
        scheduler_.can_mark_position() && !has_unwatched_suspects()) {
      add_checkpoint();
      predictor_.continue_from_checkpoint(predictor_.is_predicted());
    }
  }

 private:
  static constexpr const char* kSuspectedFinding = "a possible data race or use after free";
  static constexpr const char* kSuspectedLeak = "a possible leak or uninitialized read";
  static constexpr const char* kEarlyFaultOffer = "a fault is offered before the snapshot";
  static constexpr size_t kMaxEarlyAddressCount = 8192;

  static constexpr uint64_t kMaxWatchedGranuleCount = kMebibyte / kGranuleSize;

  struct Checkpoint {
    uint32_t step;
    UndoLog::Position host_position;
    MemoizingMachine::Position machine_position;
  };

  static void request_replay(const char* reason, ScheduleResult& result) {
    result = {{.status = ScheduleStatus::kNeedsReplay}, reason};
  }

  // `addresses` are from Detector::get_allocation_suspects.
  static void request_replay_or_restart(std::vector<uint64_t> addresses, ScheduleResult& result) {
    request_replay(addresses.empty() ? kSuspectedFinding : kSuspectedLeak, result);
    if (addresses.size() <= kMaxEarlyAddressCount) {
      result.missing_watched_addresses = std::move(addresses);
    }
  }

  // Runs the program up to the snapshot.
  void run_native_steps(const Prefix& first_prefix, uint32_t max_snapshot_step) {
    const TimestampCounterTrap trap;
    scheduler_.start_main(start_);
    const bool can_continue = force_sequential_steps(scheduler_, first_prefix, max_snapshot_step);
    if (!can_continue) {
      fallback_reason_ = "a program with one thread";
    } else if (native_machine_.get_fallback_reason() != nullptr) {
      fallback_reason_ = native_machine_.get_fallback_reason();
    } else if (has_unwatched_suspects()) {
      fallback_reason_ = kSuspectedFinding;
    }
    first_step_ = scheduler_.get_progress().step_count;
    snapshot_prefix_ = Prefix(first_prefix.begin(),
                              can_continue ? skip_early_entries(first_prefix) : first_prefix.end());
    if (fallback_reason_ == nullptr && snapshot_prefix_.empty() &&
        first_step_ < max_snapshot_step) {
      initial_state_hash_ = hash_guest_state(scheduler_.get_thread(0).context);
    }
  }

  // The checkpoints after the snapshot are those of one state.
  void select_initial_state(const runtime_api::CrashState& state) {
    const ContentHash hash = attach_crash_image(state.image);
    if (std::exchange(image_hash_, hash) != hash) return_to_step(0);
  }

  // For ScheduleResult::first_fault_step.
  uint32_t find_first_fault_step(const Prefix& prefix) {
    const auto entry = std::ranges::find_if(
        prefix, [](const PrefixEntry& other) { return is_fault_kind(other.choice.get_kind()); });
    if (entry == prefix.end() || entry->step >= first_step_) return UINT32_MAX;
    return std::min(find_first_offered_fault_step(), entry->step);
  }

  // Among the steps before the snapshot. Returns UINT32_MAX if none offers a fault.
  uint32_t find_first_offered_fault_step() {
    const std::vector<SwitchPointSpan>& spans = scheduler_.get_sequential_spans();
    const auto span = std::ranges::find_if(spans, is_fault_kind, &SwitchPointSpan::kind);
    return span != spans.end() ? span->first_step : UINT32_MAX;
  }

  // Returns the first entry of `prefix` that follows the snapshot.
  Prefix::const_iterator skip_early_entries(const Prefix& prefix) const {
    return std::ranges::find_if(
        prefix, [&](const PrefixEntry& entry) { return entry.step >= first_step_; });
  }

  // Returns why the schedule cannot start from the snapshot, or nullptr.
  const char* find_fallback_reason(const Prefix& prefix) const {
    // Another snapshot would most likely have the root's fallback reason too.
    if (fallback_reason_ != nullptr && snapshot_prefix_.empty()) return fallback_reason_;
    // The record starts at the last entry, so that step must run. Other deviations may create the
    // first thread before first_step_, which a thread switch shows.
    if (!prefix.empty() && prefix.back().step < first_step_ &&
        std::ranges::all_of(prefix, &Choice::is_deviation, &PrefixEntry::choice)) {
      return "a prefix that ends before the first thread creation";
    }
    const bool has_same_entries = std::equal(prefix.begin(), skip_early_entries(prefix),
                                             snapshot_prefix_.begin(), snapshot_prefix_.end());
    return has_same_entries ? fallback_reason_ : runtime_api::kSnapshotMismatch;
  }

  void compute_result(const Prefix& prefix, const BatchRequest& request, ScheduleResult& result) {
    limit_memory();
    const bool is_traced = request.trace_detail != runtime_api::TraceDetail::kNone;
    const bool uses_prediction =
        policy_.is_enabled() && !is_traced && !request.is_sampled() && !machine_.has_forked();
    if (uses_prediction != predictor_.is_recording()) {
      return_to_step(0);
      predictor_.set_recording(uses_prediction);
    }
    const uint32_t step = is_traced ? 0 : find_first_new_step(prefix);
    last_checkpoint_step_ = prefix.empty() ? 0 : prefix.back().step;
    if (!uses_prediction || !predict_schedule(step, prefix, request, result)) {
      execute_and_record_witness(step, prefix, request, result);
    }
    previous_prefix_ = prefix;
  }

  bool try_cached_schedule(const Prefix& prefix, ScheduleResult& result) {
    ++counters_[runtime_api::kRunAheadCount];
    machine_.limit_misses(machine_.get_miss_tick_count() + RunAhead::kCostlyTickCount);
    compute_result(prefix, {}, result);
    machine_.limit_misses(UINT64_MAX);
    return result.summary.status == ScheduleStatus::kExecuted;
  }

  void limit_memory() {
    if (predictor_.get_size_bytes() > machine_.get_cache_limit_bytes() / 3) {
      return_to_step(0);
      predictor_.forget_schedules();
    }
    machine_.set_external_bytes(predictor_.get_arena_bytes());
    if (!machine_.is_cache_full()) return;
    predictor_.discard_free_memory();
    machine_.set_external_bytes(predictor_.get_arena_bytes());
    if (machine_.is_cache_full()) {
      return_to_step(0);
      machine_.shrink_cache(std::bind_front(&PredictingMachine::record_eviction, &predictor_));
    }
  }

  // Returns false, and leaves `result` in its default state, if no known schedule is equivalent.
  bool predict_schedule(uint32_t step, const Prefix& prefix, const BatchRequest& request,
                        ScheduleResult& result) {
    const PhaseTimer timer(counters_[runtime_api::kPredictionTicks]);
    const auto [tick_count, step_count] = run_steps(step, true, prefix, request, result);
    const uint64_t start_ticks = __builtin_ia32_rdtsc();
    const bool is_confirmed = result.summary.status == ScheduleStatus::kExecuted &&
                              !has_unwatched_suspects() && predictor_.is_prediction_confirmed();
    policy_.record_prediction({tick_count + __builtin_ia32_rdtsc() - start_ticks, step_count},
                              is_confirmed);
    if (!is_confirmed) result = {};
    counters_[runtime_api::kPredictedCount] += is_confirmed ? 1 : 0;
    return result.summary.is_reused = is_confirmed;
  }

  void execute_and_record_witness(uint32_t step, const Prefix& prefix, const BatchRequest& request,
                                  ScheduleResult& result) {
    execute_schedule(step, prefix, request, result);
    // The cache can shrink only between schedules.
    if (result.summary.status == ScheduleStatus::kNeedsReplay && machine_.is_cache_full()) {
      limit_memory();
      execute_schedule(0, prefix, request, result = {});
    }
    if (has_unwatched_suspects() && result.summary.status != ScheduleStatus::kNeedsReplay) {
      std::vector<uint64_t> addresses = scheduler_.get_detector().get_allocation_suspects();
      if (!watch_suspects()) return request_replay_or_restart(std::move(addresses), result);
      execute_schedule(0, prefix, request, result = {});
      if (has_unwatched_suspects()) {
        request_replay_or_restart(scheduler_.get_detector().get_allocation_suspects(), result);
      }
    }
    if (result.summary.status != ScheduleStatus::kExecuted) return;
    machine_.offer_tape();
    predictor_.record_witness();
  }

  bool has_unwatched_suspects() {
    scheduler_.get_detector().finish_checks();
    return !scheduler_.get_detector().get_unwatched_suspects().empty();
  }

  // Fails if a finding may involve code before the snapshot: a free, or an access of main in the
  // step that creates the first thread.
  bool watch_suspects() {
    // Monitored code has no callbacks that could report a watched access.
    if (monitor_marking != MonitorMarking::kOff) return false;
    Detector& detector = scheduler_.get_detector();
    const GranuleSet suspects = detector.get_unwatched_suspects();
    if (detector.get_watched_granules().size() + suspects.size() > kMaxWatchedGranuleCount)
      return false;
    return_to_step(0);
    // The stored responses lack the accesses to these granules.
    predictor_.forget_schedules();
    machine_.forget_parts();
    return detector.watch_granules(suspects);
  }

  void execute_schedule(uint32_t step, const Prefix& prefix, const BatchRequest& request,
                        ScheduleResult& result) {
    const uint64_t hit_count = counters_[runtime_api::kHitCount];
    const uint64_t earlier_miss_tick_count = machine_.get_miss_tick_count();
    auto [tick_count, step_count] =
        run_steps(std::min(step, last_executed_step_), false, prefix, request, result);
    while (scheduler_.has_ended() && scheduler_.get_ending() == Ending::kFailedSpeculation) {
      ++counters_[runtime_api::kFailedSpeculationCount];
      scheduler_.get_spin_detector().set_stack_hashing(SpinDetector::StackHashing::kLearning);
      tick_count += run_steps(0, false, prefix, request, result = {}).tick_count;
    }
    scheduler_.get_spin_detector().set_stack_hashing(SpinDetector::StackHashing::kAtKnownSites);
    const uint64_t miss_tick_count = machine_.get_miss_tick_count() - earlier_miss_tick_count;
    policy_.record_execution({tick_count - miss_tick_count, step_count}, miss_tick_count,
                             machine_.get_segments_hash());
    result.summary.is_reused = counters_[runtime_api::kHitCount] != hit_count;
  }

  PredictionPolicy::Cost run_steps(uint32_t step, bool is_predicted, const Prefix& prefix,
                                   const BatchRequest& request, ScheduleResult& result) {
    return_to_step(step);
    predictor_.continue_from_checkpoint(is_predicted);
    const uint32_t first_step = scheduler_.get_progress().step_count;
    const uint64_t start_ticks = __builtin_ia32_rdtsc();
    const uint32_t first_fused_count = scheduler_.get_progress().fused_step_count;
    result.switch_points.reserve(span_count_ + span_count_ / 8);
    if (is_recovery_ && checkpoints_.size() == 1) scheduler_.start_main(start_, image_hash_);
    finish_schedule(scheduler_, prefix, request, *this, result);
    if (result.summary.status == ScheduleStatus::kExecuted)
      span_count_ = result.switch_points.size();
    const uint32_t fused_count = scheduler_.get_progress().fused_step_count - first_fused_count;
    counters_[runtime_api::kFusedStepCount] += fused_count;
    const uint32_t step_count = scheduler_.get_progress().step_count - first_step;
    counters_[runtime_api::kStepCount] += step_count;
    return {__builtin_ia32_rdtsc() - start_ticks, step_count};
  }

  // The result is at most the step of the last forced switch, from which the record starts.
  uint32_t find_first_new_step(const Prefix& prefix) const {
    if (prefix.empty()) return 0;
    const auto [next, previous] = std::mismatch(prefix.begin(), prefix.end() - 1,
                                                previous_prefix_.begin(), previous_prefix_.end());
    return previous == previous_prefix_.end() ? next->step : std::min(next->step, previous->step);
  }

  void add_checkpoint() {
    scheduler_.get_detector().finish_checks();
    const uint32_t step = scheduler_.get_progress().step_count;
    if (!predictor_.is_predicted()) last_executed_step_ = step;
    checkpoints_.push_back({step, undo_log_.mark_position(), machine_.mark_position()});
  }

  // Returns to the last checkpoint at or before `step`, or else to the first.
  void return_to_step(uint32_t step) {
    checkpoints_.erase(std::ranges::upper_bound(checkpoints_.begin() + 1, checkpoints_.end(), step,
                                                {}, &Checkpoint::step),
                       checkpoints_.end());
    undo_log_.roll_back(checkpoints_.back().host_position);
    machine_.roll_back(checkpoints_.back().machine_position);
    last_executed_step_ = std::min(last_executed_step_, checkpoints_.back().step);
    scheduler_.resume_after_rollback();
  }

  const Context start_;
  const bool is_recovery_;
  ContentHash image_hash_{};  // Of the current request's initial_state.
  UndoLog undo_log_;
  HappensBefore happens_before_{undo_log_};
  runtime_api::Counters counters_{};
  NativeMachine native_machine_;
  MemoizingMachine machine_;
  PredictingMachine predictor_{machine_, undo_log_, happens_before_};
  Scheduler scheduler_{predictor_, undo_log_, happens_before_, guest_configuration.settings};
  PredictionPolicy policy_;
  std::string discarded_output_;
  const char* fallback_reason_ = nullptr;  // Why no schedule can start from the snapshot.
  Prefix snapshot_prefix_;                 // The entries that were forced before the snapshot.
  uint32_t first_step_ = 0;
  uint32_t expected_fault_step_ = UINT32_MAX;  // See Session::expects_early_faults.
  uint64_t initial_state_hash_ = 0;
  std::vector<Checkpoint> checkpoints_;  // One per step from first_step_ on, unless it is fused.
  uint32_t last_checkpoint_step_ = 0;    // The current schedule takes no later checkpoint.
  uint32_t last_executed_step_ = 0;      // The later checkpoints are from predictions.
  Prefix previous_prefix_;
  size_t span_count_ = 0;  // Of the last result.
  SubtreeSizeMonitor subtree_sizes_;
  RunAhead run_ahead_{std::bind_front(&MemoizingRunner::try_cached_schedule, this)};
};

}  // namespace

std::unique_ptr<ScheduleRunner> create_memoizing_runner(
    const Context& start, uint64_t memory_budget_bytes, const runtime_api::Session& session,
    const runtime_api::BatchRequest& first_request) {
  return std::make_unique<MemoizingRunner>(start, memory_budget_bytes, session, first_request);
}

}  // namespace heddle::runtime
