// Runs all schedules in one process. Each starts from the state that the previous schedule had at
// the step where the two differ.

#include <algorithm>

#include "runtime/guest/state.h"
#include "runtime/host/machine/memo/memoizing_machine.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/signals.h"
#include "runtime/host/machine/native/timestamp_counter.h"
#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/scheduler/schedule_driver.h"
#include "runtime/host/server/guest_state.h"
#include "runtime/host/server/run_ahead.h"
#include "runtime/host/server/schedule_runner.h"
#include "runtime/host/shadow/monitored_code.h"

namespace heddle::runtime {
namespace {

class MemoizingRunner final : public ScheduleRunner, StepObserver {
 public:
  explicit MemoizingRunner(const Context& start) {
    attach_helpers(scheduler_, discarded_output_);
    intercept_system_calls();
    start_watchdog();
    const TimestampCounterTrap trap;  // For the native code before the snapshot.
    scheduler_.start_main(start);
    runtime_api::ScheduleResult unused;
    if (!run_sequential_steps(scheduler_, runtime_api::TraceDetail::kNone, unused)) {
      obstacle_ = "a program with one thread";
    } else if (native_machine_.get_snapshot_obstacle() != nullptr) {
      obstacle_ = native_machine_.get_snapshot_obstacle();
    } else if (has_unwatched_suspects()) {
      obstacle_ = kSuspectedFinding;
    }
    initial_state_hash_ = hash_guest_state();
    first_step_ = scheduler_.get_progress().step_count;
    machine_.take_snapshot(scheduler_.get_detector());
    undo_log_.start_logging();
    begin_step();
  }

  void run_schedule(const Prefix& prefix, const runtime_api::BatchRequest& request,
                    runtime_api::ScheduleResult& result) override {
    if (obstacle_ != nullptr) return request_replay(obstacle_, result);
    const runtime_api::PhaseTimer timer(counters_[runtime_api::kTotalTicks]);
    const uint64_t miss_tick_count = machine_.get_miss_tick_count();
    if (request.trace_detail == runtime_api::TraceDetail::kNone &&
        run_ahead_.take_result(prefix, result)) {
      ++counters_[runtime_api::kRunAheadUseCount];
    } else {
      complete_schedule(prefix, request, result);
      // Until the first eviction, the order of the schedules costs nothing.
      if (counters_[runtime_api::kEvictionCount] != 0) {
        run_ahead_.advance_partners(prefix, result.summary,
                                    machine_.get_miss_tick_count() - miss_tick_count,
                                    scheduler_.get_sync_state().thread_count);
      }
    }
    ++counters_[runtime_api::kScheduleCount];
  }

  std::span<const uint64_t> get_counters() const override { return counters_; }

  void begin_step() override {
    // A schedule that shares a suspect access must execute it again, to be suspected too.
    // Nor can a schedule continue from the end of another.
    if (has_unwatched_suspects() || scheduler_.has_ended() ||
        first_step_ + checkpoints_.size() != scheduler_.get_progress().step_count) {
      return;
    }
    checkpoints_.push_back({undo_log_.get_position(), machine_.get_memory().get_position()});
  }

 private:
  static constexpr const char* kSuspectedFinding = "a possible data race or use after free";

  static constexpr uint64_t kMaxWatchedGranuleCount = kMebibyte / kGranuleSize;

  struct Checkpoint {
    UndoLog::Position host_position;
    uint64_t memory_position;
  };

  static void request_replay(const char* reason, runtime_api::ScheduleResult& result) {
    result = {{.status = runtime_api::ScheduleStatus::kNeedsReplay}, reason};
  }

  void complete_schedule(const Prefix& prefix, const runtime_api::BatchRequest& request,
                         runtime_api::ScheduleResult& result) {
    if (machine_.is_cache_full()) {
      return_to_step(0);
      machine_.shrink_cache();
    }
    const bool needs_all_steps = request.trace_detail != runtime_api::TraceDetail::kNone;
    execute_schedule(needs_all_steps ? 0 : find_first_new_step(prefix), prefix, request, result);
    previous_prefix_ = request.sample.depth != 0 ? result.sampled_prefix : prefix;
    if (!has_unwatched_suspects() ||
        result.summary.status == runtime_api::ScheduleStatus::kNeedsReplay)
      return;
    if (!watch_suspects()) return request_replay(kSuspectedFinding, result);
    execute_schedule(0, prefix, request, result = {});
    if (has_unwatched_suspects()) request_replay(kSuspectedFinding, result);
  }

  bool try_cheap_schedule(const Prefix& prefix, runtime_api::ScheduleResult& result) {
    ++counters_[runtime_api::kRunAheadCount];
    const uint64_t max_tick_count = machine_.get_miss_tick_count() + RunAhead::kCostlyTickCount;
    machine_.limit_misses(max_tick_count);
    complete_schedule(prefix, {}, result);
    machine_.limit_misses(UINT64_MAX);
    return result.summary.status == runtime_api::ScheduleStatus::kExecuted;
  }

  bool has_unwatched_suspects() const {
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
    return detector.watch_granules(suspects);
  }

  void execute_schedule(uint32_t step, const Prefix& prefix,
                        const runtime_api::BatchRequest& request,
                        runtime_api::ScheduleResult& result) {
    const uint64_t reuse_count = counters_[runtime_api::kHitCount];
    return_to_step(step);
    const uint32_t first_step = scheduler_.get_progress().step_count;
    finish_schedule(scheduler_, prefix, request, *this, result);
    counters_[runtime_api::kStepCount] += scheduler_.get_progress().step_count - first_step;
    result.initial_state_hash = initial_state_hash_;
    result.summary.is_reused = counters_[runtime_api::kHitCount] != reuse_count;
  }

  // The result is at most the step of the last forced switch, from which the record starts.
  uint32_t find_first_new_step(const Prefix& prefix) const {
    if (prefix.empty()) return 0;
    const auto [next, previous] = std::mismatch(prefix.begin(), prefix.end() - 1,
                                                previous_prefix_.begin(), previous_prefix_.end());
    return previous == previous_prefix_.end() ? next->step : std::min(next->step, previous->step);
  }

  // Returns to the last checkpoint at or before `step`, or else to the first.
  void return_to_step(uint32_t step) {
    const size_t index =
        std::min<size_t>(std::max(step, first_step_) - first_step_, checkpoints_.size() - 1);
    undo_log_.roll_back(checkpoints_[index].host_position);
    machine_.get_memory().roll_back(checkpoints_[index].memory_position);
    checkpoints_.resize(index + 1);
    scheduler_.resume_after_rollback();
  }

  UndoLog undo_log_;
  HappensBefore happens_before_{undo_log_};
  runtime_api::Counters counters_{};
  NativeMachine native_machine_;
  MemoizingMachine machine_{native_machine_, counters_};
  Scheduler scheduler_{machine_, undo_log_, happens_before_, guest_configuration.settings};
  std::string discarded_output_;
  const char* obstacle_ = nullptr;  // Why no schedule of the program can be memoized.
  uint32_t first_step_ = 0;
  uint64_t initial_state_hash_ = 0;
  std::vector<Checkpoint> checkpoints_;  // One per step from first_step_ on.
  Prefix previous_prefix_;
  RunAhead run_ahead_{std::bind_front(&MemoizingRunner::try_cheap_schedule, this)};
};

}  // namespace

std::unique_ptr<ScheduleRunner> create_memoizing_runner(const Context& start) {
  return std::make_unique<MemoizingRunner>(start);
}

}  // namespace heddle::runtime
