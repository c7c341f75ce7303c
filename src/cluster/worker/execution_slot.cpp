#include "cluster/worker/execution_slot.h"

#include "base/log.h"
#include "cluster/run/executor_retention.h"
#include "search/explorer/estimator.h"

namespace heddle {
namespace {

// The cause of a failed preparation, such as a full disk, may be temporary.
constexpr int64_t kPreparationRetryDelayMs = 2'000;
// A slot that gets no range this soon starts its executor anyway, so that all executors of a new
// program start in parallel with the first. A tiny program is finished before that.
constexpr int64_t kWarmUpDelayMs = 30;
constexpr int64_t kRetentionCheckIntervalMs = 100;
// An executor is cancelled instead of retained if its call delays the next program this long.
constexpr int64_t kLastCallTimeoutMs = 2'000;
// Per slot; about what a test process can allocate between two checks.
constexpr uint64_t kMinAvailableBytesPerSlot = uint64_t{192} << 20;
// A retained executor and its successor each have a whole job's budget, so together they can use
// all memory down to this limit. It leaves room for the worker, its spool and replay processes.
constexpr uint64_t kMinAvailableBytes = uint64_t{512} << 20;

}  // namespace

ExecutionSlot::ExecutionSlot(const SlotContext& context, uint32_t slot_index)
    : context_(context),
      timer_(
          std::make_shared<SlotTimer>(context.environment, context.options.node_name, slot_index)),
      scope_(context.loop) {}

ExecutionSlot::~ExecutionSlot() { cancel_executor(); }

// The range ends first, so that the cancellation is not recorded as a blocked schedule.
void ExecutionSlot::cancel_executor() {
  if (range_) range_->truncate_range({});
  if (samples_) samples_->stop_samples();
  if (check_) check_->cancel_check();
  if (session_ && session_->executor) session_->executor->cancel_execution();
}

void ExecutionSlot::assign_program(const v1::AssignCommand& assignment) {
  assignment_.set_deepening_limit(assignment.deepening_limit());
  assignment_.set_interleaves_samples(assignment.interleaves_samples());
  if (is_same_program(assignment.program(), assignment_.program())) return;
  update_retained_session(assignment.program());
  const bool is_sampling = range_ && assignment_.has_sample_depth();
  assignment_ = assignment;
  assignment_time_ms_ = scope_.get_time_ms();
  const bool was_session_stale = std::exchange(is_session_stale_, true);
  is_warm_ = is_warm_up_due_ = false;
  estimate_budget_ms_.reset();
  if (range_) range_->truncate_range({});
  if (samples_) samples_->stop_samples();
  if (batch_) batch_->stop_batch();
  if (check_) check_->cancel_check();
  if (!retained_ || retained_->session != session_) {
    if (is_sampling) {
      scope_.post_task(kLastSampleTimeoutMs, [this, session = std::weak_ptr(session_)] {
        if (session_ && session_ == session.lock()) cancel_executor();
      });
    } else if (!was_session_stale || !range_) {
      cancel_executor();
    }
  }
  start_next_step();
}

void ExecutionSlot::update_retained_session(const v1::ProgramReference& next_program) {
  const auto is_of_other_run = [&](const v1::ProgramReference& program) {
    return !next_program.run_id().empty() && program.run_id() != next_program.run_id();
  };
  if (retained_ && is_same_program(retained_->program, next_program)) return;
  if (retained_ && !is_of_other_run(retained_->program)) release_retained_session();

  const int64_t use_time_ms = earlier_use_time_ms_ + scope_.get_time_ms() - assignment_time_ms_;
  if (!is_prepared() || !is_warm_ || !session_->executor ||
      !is_of_other_run(assignment_.program()) ||
      (retained_ && retained_->use_time_ms >= use_time_ms)) {
    return;
  }
  if (retained_) release_retained_session();
  retained_ = RetainedSession{assignment_.program(), manifest_, session_, use_time_ms};
  if (!std::exchange(is_retention_check_scheduled_, true)) {
    scope_.post_task(0, [this] { check_retained_session(); });
  }
}

void ExecutionSlot::release_retained_session() {
  RetainedSession retained = *std::exchange(retained_, std::nullopt);
  if (retained.session == session_) return cancel_executor();  // leave_session releases it.
  release_session(std::move(retained.session), std::move(retained.manifest));
}

void ExecutionSlot::check_retained_session() {
  if (retained_) {
    const int64_t timeout_ms = retained_->session == session_
                                   ? kLastCallTimeoutMs
                                   : get_retention_timeout_ms(retained_->use_time_ms);
    if (scope_.get_time_ms() - assignment_time_ms_ >= timeout_ms) {
      release_retained_session();
    } else if (context_.environment->get_available_memory_bytes() <
               std::max(kMinAvailableBytes,
                        kMinAvailableBytesPerSlot * context_.options.slot_count)) {
      log_info("releasing a retained executor for lack of memory",
               {{"run", retained_->program.run_id()}});
      release_retained_session();
    }
  }
  is_retention_check_scheduled_ = retained_.has_value();
  if (retained_) scope_.post_task(kRetentionCheckIntervalMs, [this] { check_retained_session(); });
}

std::shared_ptr<RangeExecution> ExecutionSlot::start_range(const v1::GrantCommand& grant) {
  const v1::LeaseReport& lease = grant.lease();
  if (!is_prepared() || range_ || !is_same_program(lease.program(), assignment_.program())) {
    return nullptr;
  }
  range_ = std::make_shared<RangeExecution>(assignment_, lease, context_.options,
                                            decode_ancestors(grant.ancestors()));
  lease_id_ = lease.lease_id();
  is_warm_ = true;
  start_next_step();
  return range_;
}

bool ExecutionSlot::start_batch(const v1::BatchCommand& command) {
  if (!is_idle() || !is_same_program(command.batch().program(), assignment_.program()))
    return false;
  batch_ = std::make_unique<BatchExecution>(command, context_.options, context_.environment, timer_,
                                            context_.artifacts, context_.loop);
  start_next_step();
  return true;
}

bool ExecutionSlot::start_check(std::shared_ptr<CheckExecution> check,
                                Callback<CheckResult> on_result) {
  if (!is_prepared() || !is_warm_ || !session_->executor ||
      !is_same_program(check->get_command().assignment().program(), assignment_.program())) {
    return false;
  }
  check_ = std::move(check);
  on_check_result_ = std::move(on_result);
  start_next_step();
  return true;
}

bool ExecutionSlot::is_idle() const {
  return (is_prepared() || is_batch_reference(assignment_.program())) && !range_ && !batch_;
}

void ExecutionSlot::request_estimate(int64_t time_budget_ms) {
  if (!is_prepared() || !session_->executor) return;
  estimate_budget_ms_ = std::max(time_budget_ms, estimate_budget_ms_.value_or(0));
  start_next_step();
}

v1::SlotReport ExecutionSlot::build_report() const {
  v1::SlotReport report;
  if (assignment_.has_program()) *report.mutable_program() = assignment_.program();
  report.set_is_idle(is_idle());
  report.set_is_warm(is_warm_);
  report.set_is_seeking(range_ && range_->is_seeking());
  report.set_deepening_limit(assignment_.deepening_limit());
  report.set_interleaves_samples(assignment_.interleaves_samples());
  return report;
}

void ExecutionSlot::start_next_step() {
  if (is_step_running_) return;
  if (session_ && is_session_stale_ && !range_ && !estimate_budget_ms_ && !check_) leave_session();
  is_step_running_ = true;
  if (!is_busy()) timer_->enter_run(assignment_.program().run_id());
  timer_->start_activity(Activity::kOffCpu, context_.loop);
  if (estimate_budget_ms_) {
    run_estimate();
  } else if (check_) {
    run_check();
  } else if (range_ && (!context_.spool.is_full() || range_->is_finished())) {
    run_slice();
  } else if (batch_ && (!context_.spool.is_full() || batch_->is_finished())) {
    run_batch_item();
  } else if (!session_ && assignment_.has_program() && !is_batch_reference(assignment_.program())) {
    timer_->start_activity(Activity::kPreparation, context_.loop);
    prepare_session();
  } else if (std::exchange(is_warm_up_due_, false) && is_prepared() && !is_warm_) {
    warm_up_executor();
  } else {
    timer_->start_activity(is_busy() ? Activity::kWaitingForStorage : Activity::kWaitingForWork,
                           context_.loop);
    is_step_running_ = false;
  }
}

void ExecutionSlot::finish_step() {
  is_step_running_ = false;
  start_next_step();
}

// The next program does not wait for this. Slots that leave a shared cache together take turns to
// free its memory, for up to 200 ms.
void ExecutionSlot::release_session(std::shared_ptr<ExecutorSession> session,
                                    PinnedManifest manifest) {
  if (session->executor) session->executor->cancel_execution();
  scope_.run_blocking_task([session = std::move(session)] { session->executor.reset(); },
                           [pinned_manifest = std::move(manifest)](const Result<>&) {});
}

void ExecutionSlot::leave_session() {
  if (!retained_ || retained_->session != session_) release_session(session_, manifest_);
  session_.reset();
  manifest_.reset();
}

void ExecutionSlot::prepare_session(bool is_retry) {
  is_session_stale_ = false;
  earlier_use_time_ms_ = 0;
  if (retained_ && is_same_program(retained_->program, assignment_.program())) {
    RetainedSession retained = *std::exchange(retained_, std::nullopt);
    manifest_ = std::move(retained.manifest);
    session_ = std::move(retained.session);
    earlier_use_time_ms_ = retained.use_time_ms;
    is_warm_ = true;
    context_.observer.handle_preparation(std::monostate{});
    return finish_step();
  }
  const auto on_manifest = [this, is_retry](Result<PinnedManifest> manifest) {
    if (is_session_stale_) return finish_step();
    if (manifest.is_ok()) {
      manifest_ = manifest.get_value();
    } else if (manifest.get_error().get_code() == ErrorCode::kUnavailable) {
      assignment_.Clear();
      context_.observer.handle_preparation(manifest.get_error());
      return finish_step();
    }
    const auto session =
        std::make_shared<ExecutorSession>(ExecutorSession{context_.environment, timer_});
    scope_.run_blocking_task(
        [session, manifest, use_replay = assignment_.use_replay_executor()]() mutable {
          session->executor =
              session->environment->create_executor(*manifest.get_value(), use_replay);
        },
        [this, session, is_retry](const Result<>& created) {
          if (created.is_ok()) {
            scope_.post_task(kWarmUpDelayMs, [this, session] {
              is_warm_up_due_ |= session_ == session;
              start_next_step();
            });
          } else {
            // The cause may be a damaged file or a full disk, and the cache can repair both.
            context_.artifacts.invalidate_files();
            if (!is_retry && !is_session_stale_) return prepare_session(/*is_retry=*/true);
            session->creation_error = created.get_error().what();
            scope_.post_task(kPreparationRetryDelayMs, [this, session] {
              is_session_stale_ |= session_ == session;
              start_next_step();
            });
          }
          session_ = session;
          context_.observer.handle_preparation(std::monostate{});
          finish_step();
        });
  };
  context_.artifacts.fetch_program(assignment_.manifest_id(), assignment_.manifest_patch(),
                                   on_manifest);
}

// An error is ignored: if it persists, the first range reports it as a blocked schedule. A slot
// whose root is blocked on any machine stays cold, so that it gets no range for the same result.
void ExecutionSlot::warm_up_executor() {
  scope_.run_blocking_task<bool>(
      [session = session_] { return session->warm_up_executor().is_blocked_on_any_machine; },
      [this](Result<bool> is_blocked) {
        const bool is_program_blocked = is_blocked.is_ok() && is_blocked.get_value();
        if (!is_session_stale_ && !is_program_blocked && !std::exchange(is_warm_, true)) {
          context_.observer.handle_preparation(std::monostate{});
        }
        finish_step();
      });
}

void ExecutionSlot::run_estimate() {
  const TreeLimits limits = get_tree_limits(assignment_);
  const EstimateOptions options{
      *std::exchange(estimate_budget_ms_, std::nullopt), context_.loop.generate_random_number(),
      [environment = context_.environment] { return environment->get_monotonic_time_us(); },
      /*extrapolates=*/true};
  scope_.run_blocking_task<TreeEstimate>(
      [session = session_, limits, options] {
        return estimate_tree(*session->executor, limits, options);
      },
      [this](Result<TreeEstimate> result) {
        if (result.is_ok() && !is_session_stale_) {
          v1::EstimateReport report = make_estimate_report(result.get_value());
          *report.mutable_program() = assignment_.program();
          context_.observer.handle_estimate(std::move(report));
        }
        finish_step();
      });
}

void ExecutionSlot::run_check() {
  scope_.run_blocking_task<CheckResult>(
      [session = session_, check = check_] { return check->run_in_session(*session); },
      [this](Result<CheckResult> result) {
        check_.reset();
        std::exchange(on_check_result_, nullptr)(std::move(result));
        finish_step();
      });
}

void ExecutionSlot::run_slice() {
  const bool runs_samples = assignment_.interleaves_samples() && !range_->is_finished();
  if (runs_samples && !samples_) {
    samples_ = std::make_shared<SampleInterleaver>(assignment_, context_.options,
                                                   context_.loop.generate_random_number());
  }
  if (!runs_samples && samples_) samples_->stop_samples();
  scope_.run_blocking_task<SliceResult>(
      [session = session_, range = range_, samples = samples_] {
        SliceResult slice = range->run_slice(*session);
        if (samples) samples->run_due_samples(*session, slice);
        return slice;
      },
      [this](Result<SliceResult> slice) {
        if (!slice.is_ok()) {
          is_session_stale_ = true;
          estimate_budget_ms_.reset();
          context_.artifacts.invalidate_files();
          slice = range_->abandon_range(slice.get_error().what());
        }
        if (slice.get_value().is_finished) {
          range_.reset();
          samples_.reset();
        }
        context_.observer.handle_slice(lease_id_, std::move(slice.get_value()));
        finish_step();
      });
}

void ExecutionSlot::run_batch_item() {
  if (!batch_->is_finished()) return batch_->run_next_item([this] { finish_step(); });
  scope_.post_task(0, [this] {
    const std::unique_ptr<BatchExecution> batch = std::move(batch_);
    context_.observer.handle_batch(batch->get_batch_id(), batch->take_result());
    finish_step();
  });
}

}  // namespace heddle
