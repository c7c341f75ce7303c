#include "cluster/worker/batch_item_execution.h"

#include <algorithm>

namespace heddle {
namespace {

constexpr int64_t kMinStartupsPerBudget = 8;
constexpr int64_t kMaxStartupBudgetUs = 2'000'000;
// The first schedules of an executor are slow, so a lease's estimate counts only after this part of
// the budget.
constexpr int64_t kBudgetToTrialRatio = 16;
// The passes of up to one preemption replace those of length 1 if they are at most this much
// larger.
constexpr double kMaxFirstPassesRatio = 3;

// A program that leaves its item starts another executor later, so a slow start raises the budget.
// That must not cost other programs their roots, unless those alone would take half of the run.
int64_t choose_budget_us(const v1::BatchItem& item, int64_t startup_us) {
  int64_t amortizing_us = std::min(kMinStartupsPerBudget * startup_us, kMaxStartupBudgetUs);
  const int64_t share_us = 1000 * item.equal_share_ms();
  if (2 * startup_us <= share_us) amortizing_us = std::min(amortizing_us, share_us - startup_us);
  return std::max(1000 * item.budget_ms(), amortizing_us);
}

}  // namespace

BatchItemExecution::BatchItemExecution(v1::BatchItem item, WorkerOptions options,
                                       ExecutorSession session, uint64_t random_number)
    : item_(std::move(item)), options_(std::move(options)), session_(std::move(session)) {
  *result_.report.mutable_program() = item_.assignment().program();
  if (item_.assignment().interleaves_samples())
    samples_.emplace(item_.assignment(), options_, random_number);
}

// The range ends first, so that the cancellation is not recorded as a blocked schedule.
void BatchItemExecution::cancel_item() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  if (range_) range_->truncate_range({});
  if (samples_) samples_->stop_samples();
  if (session_.executor) session_.executor->cancel_execution();
}

void BatchItemExecution::create_executor(Result<PinnedManifest>& manifest) {
  auto executor = capture_result<std::unique_ptr<Executor>>([&] {
    return session_.environment->create_executor(*manifest.get_value(),
                                                 item_.assignment().use_replay_executor());
  });
  if (!executor.is_ok()) {
    session_.creation_error = executor.get_error().what();
    result_.suspects_files = true;
    return;
  }
  const std::lock_guard lock(mutex_);
  session_.executor = std::move(executor.get_value());
  if (is_cancelled_) session_.executor->cancel_execution();
}

BatchItemResult BatchItemExecution::run_item(Result<PinnedManifest> manifest) {
  const int64_t start_time_us = get_time_us();
  create_executor(manifest);
  auto root = capture_result<Execution>([this] { return session_.warm_up_executor(); });
  const int64_t startup_us = get_time_us() - start_time_us;
  budget_us_ = choose_budget_us(item_, startup_us);
  deadline_us_ = get_time_us() + budget_us_;

  v1::BatchItemReport& report = result_.report;
  if (!root.is_ok()) {
    run_lease(item_.leases(0));  // It tries the root again, and stores the cause.
  } else if (root.get_value().record.blocked_cause) {
    store_blocked_root(root.get_value());
  } else {
    const TreeEstimate tree =
        predict_tree(root.get_value().record, get_tree_limits(item_.assignment()));
    if (!run_planned_leases(tree)) *report.mutable_estimate() = make_estimate_report(tree);
    if (samples_) run_samples(get_time_us() - start_time_us);
    const double schedule_time_us = session_.get_schedule_time_us();
    report.set_schedule_time_ms(
        (schedule_time_us > 0 ? schedule_time_us : static_cast<double>(startup_us + 1)) / 1000);
  }

  std::unique_lock lock(mutex_);
  std::unique_ptr<Executor> executor = std::move(session_.executor);
  lock.unlock();
  executor.reset();
  report.set_startup_ms(startup_us / 1000);
  report.set_busy_time_us(get_time_us() - start_time_us);
  return std::move(result_);
}

void BatchItemExecution::run_samples(int64_t pass_time_us) {
  SliceResult slice{.is_finished = true, .busy_time_us = pass_time_us};
  result_.suspects_files |=
      !capture_result([&] { samples_->run_due_samples(session_, slice); }).is_ok();
  std::ranges::move(slice.chunks, std::back_inserter(result_.chunks));
}

// The root is not run again, since a blocked schedule may take long.
void BatchItemExecution::store_blocked_root(const Execution& root) {
  v1::LeaseReport& lease = *result_.report.add_leases() = item_.leases(0);
  lease.set_blocked_count(1);
  lease.set_is_root_blocked(true);
  lease.set_has_worker_dependent_failure(!root.is_blocked_on_any_machine);
  const Result<> verified = capture_result([this] { session_.executor->verify_files(); });
  if (!verified.is_ok()) {
    result_.report.clear_leases();
    result_.report.set_has_failed(result_.suspects_files = true);
    return;
  }
  result_.chunks.push_back(make_blocked_chunk(
      make_chunk_scope(item_.assignment(), get_pass_id(lease)), decode_range(lease.range()),
      root.record.blocked_cause.value_or(""), session_.add_timing(session_.warm_up_statistics)));
}

bool BatchItemExecution::run_planned_leases(const TreeEstimate& tree) {
  const TreeLimits limits = get_tree_limits(item_.assignment());
  if (!item_.first_length_leases().empty() &&
      tree.get_schedule_count({std::min(limits.bound, 1U), limits.max_switches}) >
          kMaxFirstPassesRatio * tree.get_schedule_count({limits.bound, 1})) {
    if (!run_leases(item_.first_length_leases()) ||
        tree.get_schedule_count(limits) * session_.get_schedule_time_us() >
            static_cast<double>(get_remaining_budget_us())) {
      return false;
    }
    return run_leases(item_.leases());
  }
  if (run_leases(item_.leases())) return true;
  // Length 1 may still fit, and would otherwise cost another start.
  const v1::BatchItemReport& report = result_.report;
  if (report.interrupted_lease_ms() > 0 && report.leases().rbegin()->pass() <= 1)
    run_leases(item_.first_length_leases());
  return false;
}

bool BatchItemExecution::run_leases(const Leases& leases) {
  return std::ranges::all_of(leases, [this](const v1::LeaseReport& lease) {
    return (result_.report.leases().empty() || get_remaining_budget_us() > 0) && run_lease(lease);
  });
}

bool BatchItemExecution::run_lease(const v1::LeaseReport& lease) {
  {
    const std::lock_guard lock(mutex_);
    if (is_cancelled_) return false;
    range_ = std::make_unique<RangeExecution>(item_.assignment(), lease, options_);
  }
  const int64_t trial_end_us = get_time_us() + budget_us_ / kBudgetToTrialRatio;
  for (bool is_finished = false; !is_finished;) {
    auto slice = capture_result<SliceResult>([this] { return range_->run_slice(session_); });
    if (!slice.is_ok()) {
      result_.suspects_files = true;
      slice = range_->abandon_range(slice.get_error().what());
    }
    std::ranges::move(slice.get_value().chunks, std::back_inserter(result_.chunks));
    is_finished = slice.get_value().is_finished;
    if (is_finished || get_time_us() < trial_end_us || range_->is_seeking()) continue;
    const int64_t remaining_ms = range_->build_report().remaining_ms();
    if (1000 * remaining_ms > get_remaining_budget_us()) {
      result_.report.set_interrupted_lease_ms(remaining_ms);
      range_->truncate_range({});
    }
  }
  const v1::LeaseReport& report = *result_.report.add_leases() = range_->build_report();
  return report.range().end() == lease.range().end() && !report.has_transient_failure() &&
         !report.is_root_blocked();
}

}  // namespace heddle
