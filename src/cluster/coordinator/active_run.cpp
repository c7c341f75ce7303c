#include "cluster/coordinator/active_run.h"

#include <algorithm>

#include "base/log.h"
#include "cluster/run/run_report.h"

namespace heddle {
namespace {

constexpr size_t kMaxThroughputSamples = 120;

RunSeal summarize_result(const SealedResult& sealed) {
  RunSeal seal{.result_id = sealed.artifact_id, .is_complete = true};
  for (const ProgramResult& program : sealed.result.programs) {
    seal.is_complete &= program.is_complete;
    seal.schedule_count += program.schedule_count + program.sample_count;
    seal.bug_count += program.count_bugs();
    seal.divergence_count += program.divergence_count;
    seal.chunk_count += program.statistics.chunk_count;
    seal.reached_loop_limit |= program.reached_loop_limit;
  }
  return seal;
}

// A run that explores outlasts an outage, so only a permanent error of a refresh counts for it.
std::optional<Error> find_seal_error(Result<bool> is_current, const std::string& group_fault,
                                     bool is_stopping) {
  if (is_current.is_ok() && is_current.get_value()) return std::nullopt;
  Error error = is_current.is_ok() ? make_catch_up_error(group_fault) : is_current.get_error();
  if (!is_stopping && error.get_code() != ErrorCode::kCorruptData) return std::nullopt;
  return error;
}

}  // namespace

void begin_stopping(RunInfo& run, StopReason reason) {
  run.phase = RunPhase::kStopping;
  run.stop_reason = reason;
  run.seal = {};
}

ActiveRun::ActiveRun(ActiveRunContext context, const RunInfo& info, bool is_inherited)
    : context_(std::move(context)),
      info_(info),
      loader_(std::in_place, context_.ledger),
      scope_(context_.ledger.get_loop()) {
  if (is_inherited)
    recovery_end_time_ms_ = scope_.get_time_ms() + kTuning.lifecycle.recovery_time_ms;
  if (info.options.deadline_ms) {
    deadline_time_ms_ =
        scope_.get_time_ms() + *info.options.deadline_ms - estimate_age_ms(is_inherited);
  }
  update_info(info);
  refresh_periodically();
}

ActiveRun::~ActiveRun() { context_.ledger.set_reserve_access(info_.run_id, false); }

// The wall clock is used only if the start was not observed, since clocks differ and jump. A run
// that is new to the catalog's copy has started since the last refresh, which bounds its age.
int64_t ActiveRun::estimate_age_ms(bool is_inherited) const {
  const int64_t max_age_ms =
      is_inherited ? INT64_MAX : scope_.get_time_ms() - context_.catalog.get_refresh_time_ms();
  if (max_age_ms <= kTuning.lifecycle.max_observation_delay_ms) return 0;
  return std::clamp<int64_t>(scope_.get_loop().get_unix_time_ms() - info_.start_unix_time_ms, 0,
                             max_age_ms);
}

void ActiveRun::update_info(const RunInfo& info) {
  info_.phase = info.phase;
  info_.stop_reason = info.stop_reason;
  info_.seal = info.seal;
  info_.faulty_workers = info.faulty_workers;
  info_.storage_groups = info.storage_groups;
  if (verifier_) verifier_->set_storage_groups(info_.storage_groups);
  if (info.phase == RunPhase::kStopping && !stop_time_ms_) stop_time_ms_ = scope_.get_time_ms();
  if (stop_time_ms_) context_.ledger.set_reserve_access(info_.run_id, true);
}

void ActiveRun::record_attempt(FailureHistory& history, std::optional<Error> error) const {
  const bool is_repeated = error && history.error;
  history = {std::move(error), scope_.get_time_ms(), is_repeated};
}

std::optional<Error> ActiveRun::get_seal_error() const {
  for (const FailureHistory* history : {&refresh_failures_, &transition_failures_}) {
    // A former leader makes no further attempt.
    if (history->is_repeated &&
        scope_.get_time_ms() - history->time_ms < kTuning.lifecycle.failure_memory_ms)
      return history->error;
  }
  return std::nullopt;
}

std::optional<int64_t> ActiveRun::get_time_left_ms() const {
  if (!deadline_time_ms_) return std::nullopt;
  return std::max<int64_t>(0, *deadline_time_ms_ - scope_.get_time_ms());
}

bool ActiveRun::is_recovering() const {
  return recovery_end_time_ms_ &&
         (!has_refreshed_ || scope_.get_time_ms() < *recovery_end_time_ms_);
}

int64_t ActiveRun::get_storage_uptime_ms() const {
  if (is_refresh_failing_) return 0;
  return refresh_failure_time_ms_ ? scope_.get_time_ms() - *refresh_failure_time_ms_ : INT64_MAX;
}

void ActiveRun::record_event(const std::string& worker_name, const v1::WorkerEvent& event) {
  const auto find_program = [this](const v1::ProgramReference& reference) {
    return has_program(reference) ? &programs_[reference.program_index()] : nullptr;
  };
  const int64_t now_ms = scope_.get_time_ms();
  if (ProgramState* program = find_program(event.acknowledged_lease().program())) {
    program->record_acknowledged_lease(worker_name, event.acknowledged_lease(), now_ms);
    claiming_indexes_.insert(event.acknowledged_lease().program().program_index());
    queue_.mark_changed(event.acknowledged_lease().program().program_index());
  }
  if (ProgramState* program = find_program(event.released_pieces().program())) {
    program->record_released_pieces(event.released_pieces());
  }
  if (ProgramState* program = find_program(event.estimate().program())) {
    program->record_estimate(event.estimate());
    queue_.mark_estimated(event.estimate().program().program_index());
  }
  for (const v1::BatchItemReport& item : event.acknowledged_batch().items()) {
    ProgramState* program = find_program(item.program());
    if (program == nullptr) return;
    service_core_ms -= program->service_core_ms;
    program->record_batch_item(worker_name, item, now_ms);
    service_core_ms += program->service_core_ms;
    claiming_indexes_.insert(item.program().program_index());
    if (item.has_estimate() || !program->is_batchable) {
      queue_.mark_estimated(item.program().program_index());
    }
  }
  batch_planner_.record_outcome(worker_name, event.acknowledged_batch(), now_ms);
  if (event.has_check()) checker_.record_report(event.check());
}

void ActiveRun::refresh_periodically() {
  if (!is_refreshing_) request_refresh();
  scope_.post_task(kTuning.lifecycle.refresh_interval_ms, [this] { refresh_periodically(); });
}

void ActiveRun::request_refresh() {
  if (next_refresh_callbacks_.empty()) refresh_ledger([](const Result<bool>&) {});
}

void ActiveRun::refresh_ledger(Callback<bool> on_done) {
  next_refresh_callbacks_.push_back(std::move(on_done));
  start_refresh();
}

void ActiveRun::load_and_refresh(const Callback<bool>& on_done) {
  if (verifier_) return verifier_->refresh_chunks(on_done);
  loader_->load_programs(info_, chain_callback<RunInfo>(on_done, [this, on_done](RunInfo run) {
                           verifier_.emplace(context_.ledger, run.run_id, list_tree_limits(run));
                           verifier_->exclude_workers(run.excluded_workers);
                           verifier_->set_observer(checker_.make_observer());
                           verifier_->set_storage_groups(info_.storage_groups);
                           specs_ = std::move(run.programs);
                           stored_counts_.resize(specs_.size());
                           programs_.reserve(specs_.size());
                           for (uint32_t index = 0; index < specs_.size(); ++index) {
                             programs_.emplace_back(info_, specs_[index], index, *verifier_,
                                                    context_.coordinator_count);
                           }
                           scope_.post_task(0, [this] { loader_.reset(); });
                           verifier_->refresh_chunks(on_done);
                         }));
}

void ActiveRun::start_refresh() {
  if (is_refreshing_ || next_refresh_callbacks_.empty()) return;
  is_refreshing_ = true;
  for (const uint32_t index : claiming_indexes_) programs_[index].begin_refresh();
  confirming_indexes_.merge(std::exchange(claiming_indexes_, {}));
  load_and_refresh([this, callbacks =
                              std::exchange(next_refresh_callbacks_, {})](Result<bool> is_current) {
    record_attempt(refresh_failures_,
                   find_seal_error(is_current, get_group_fault(), stop_time_ms_.has_value()));
    if (is_refresh_failing_) refresh_failure_time_ms_ = scope_.get_time_ms();
    is_refresh_failing_ = !is_current.is_ok();
    if (is_current.is_ok()) {
      if (recovery_end_time_ms_ && !has_refreshed_) {
        log_info("coverage rebuilt",
                 {{"run", info_.run_id},
                  {"chunk_count", verifier_->get_chunk_count()},
                  {"duration_ms", scope_.get_time_ms() - *recovery_end_time_ms_ +
                                      kTuning.lifecycle.recovery_time_ms}});
      }
      has_refreshed_ = true;
      finish_refresh();
      record_throughput();
      context_.on_refresh();
    } else {
      log_warning("cannot read the ledger",
                  {{"run", info_.run_id}, {"cause", is_current.get_error().what()}});
    }
    for (const Callback<bool>& callback : callbacks) callback(is_current);
    scope_.post_task(is_refresh_failing_ ? kTuning.lifecycle.transition_retry_delay_ms : 0, [this] {
      is_refreshing_ = false;
      start_refresh();
    });
  });
}

void ActiveRun::finish_refresh() {
  confirming_indexes_.merge(verifier_->take_changed_programs());
  for (const uint32_t index : std::exchange(confirming_indexes_, {})) {
    programs_[index].finish_refresh();
    const uint64_t stored_count = programs_[index].get_stored_count();
    stored_count_ += stored_count - std::exchange(stored_counts_[index], stored_count);
    queue_.mark_changed(index);
  }
}

void ActiveRun::record_throughput() {
  std::vector<ThroughputSample>& samples = info_.throughput;
  ThroughputSample sample{scope_.get_loop().get_unix_time_ms(), stored_count_};
  if (!samples.empty() &&
      sample.unix_time_ms - samples.back().unix_time_ms < throughput_interval_ms_ * 9 / 10) {
    return;
  }
  if (samples.size() >= kMaxThroughputSamples) {
    for (size_t index = 0; index < samples.size() / 2; ++index) samples[index] = samples[2 * index];
    samples.resize(samples.size() / 2);
    throughput_interval_ms_ *= 2;
  }
  samples.push_back(sample);
}

void ActiveRun::build_live_result(Callback<RunResult> on_result) {
  refresh_ledger(chain_callback<bool>(on_result, [this, on_result](bool is_current) {
    if (!is_current) return on_result(make_catch_up_error(get_group_fault()));
    verifier_->build_live_result(on_result);
  }));
}

void ActiveRun::advance_lifecycle(bool has_live_lease) {
  if (is_transitioning_ || !verifier_) return;
  if (const std::string* name = checker_.find_unrecorded_worker())
    return record_faulty_worker(*name);
  if (stop_time_ms_) {
    if (info_.seal.result_id.empty()) return publish_stopping_status();
    if (!has_live_lease ||
        scope_.get_time_ms() - *stop_time_ms_ > kTuning.lifecycle.flush_timeout_ms)
      seal_run();
    return;
  }
  if (info_.semantics_version != kSemanticsVersion) return stop_run(StopReason::kCancelled);
  if (queue_.is_finished() && !awaits_investigation()) return seal_run();
  if (get_time_left_ms() == 0) return stop_run(StopReason::kDeadline);
  if (!info_.options.fail_fast) return;
  const int64_t now_ms = scope_.get_time_ms();
  if (!sampled_bug_time_ms_ && verifier_->has_sampled_bug()) sampled_bug_time_ms_ = now_ms;
  if (verifier_->has_bug() ||
      now_ms - sampled_bug_time_ms_.value_or(now_ms) >= kTuning.lifecycle.sampled_bug_delay_ms) {
    stop_run(StopReason::kFailFast);
  }
}

bool ActiveRun::awaits_investigation() {
  if (!finish_time_ms_) finish_time_ms_ = scope_.get_time_ms();
  return checker_.is_investigating() && get_time_left_ms() != 0 &&
         scope_.get_time_ms() - *finish_time_ms_ < kTuning.checks.max_seal_delay_ms;
}

void ActiveRun::record_faulty_worker(const std::string& worker_name) {
  is_transitioning_ = true;
  const auto name_worker = [this, worker_name](const Result<>& drained) {
    if (!drained.is_ok()) return finish_transition(drained);
    change_run([worker_name](RunInfo& run) {
      if (std::ranges::count(run.faulty_workers, worker_name) == 0) {
        run.faulty_workers.push_back(worker_name);
      }
    });
  };
  context_.catalog.drain_faulty_worker(worker_name, info_.run_id,
                                       scope_.bind_callback(name_worker));
}

void ActiveRun::stop_run(StopReason reason) {
  is_transitioning_ = true;
  change_run([reason](RunInfo& run) {
    if (run.phase == RunPhase::kExploring) begin_stopping(run, reason);
  });
}

// This result is read after the run has stopped exploring and before the seal's chunks are, so its
// counts lie between every earlier answer and the seal.
void ActiveRun::publish_stopping_status() {
  is_transitioning_ = true;
  const Callback<> on_error = std::bind_front(&ActiveRun::finish_transition, this);
  const auto publish_result = [this](const std::string& result_id) {
    change_run([result_id](RunInfo& run) {
      if (run.seal.result_id.empty()) run.seal.result_id = result_id;
    });
  };
  build_live_result(chain_callback<RunResult>(on_error, [=, this](const RunResult& result) {
    context_.ledger.put_artifact(
        info_.run_id, encode_run_result(result),
        scope_.bind_callback(chain_callback<std::string>(on_error, publish_result)));
  }));
}

void ActiveRun::seal_run() {
  is_transitioning_ = true;
  context_.on_seal_start(info_.run_id);
  // A run without a stop reason has ended by itself, possibly under an earlier leader.
  std::vector<uint32_t> finished_indexes;
  for (uint32_t index = 0; index < programs_.size(); ++index) {
    if (programs_[index].is_finished || info_.stop_reason == StopReason::kNone) {
      finished_indexes.push_back(index);
    }
  }
  verifier_->mark_finished(std::move(finished_indexes));
  const Callback<> on_error = std::bind_front(&ActiveRun::finish_transition, this);
  const bool was_stopping = stop_time_ms_.has_value();
  const GroupNumbers read_groups = info_.storage_groups;
  context_.ledger.set_reserve_access(info_.run_id, true);
  refresh_ledger(chain_callback<bool>(on_error, [=, this](bool is_current) {
    // A complete report, too, depends on an absence: that of a conflicting record.
    if (!is_current) return on_error(make_catch_up_error(get_group_fault()));
    verifier_->prepare_seal(chain_callback<SealedResult>(
        on_error,
        [=, this](const SealedResult& sealed) { commit_seal(sealed, read_groups, was_stopping); }));
  }));
}

void ActiveRun::commit_seal(const SealedResult& sealed, const GroupNumbers& read_groups,
                            bool was_stopping) {
  RunSeal seal = summarize_result(sealed);
  // The seal's own refresh may have found a conflict.
  if (!was_stopping && awaits_investigation()) return finish_transition(std::monostate());
  // While the run explores, a reader may count a chunk that this seal lacks.
  if (!was_stopping && !seal.is_complete) return stop_run(StopReason::kNone);
  seal.lowest_loop_limit = find_lowest_loop_limit(specs_, sealed.result);
  seal.finish_unix_time_ms = scope_.get_loop().get_unix_time_ms();
  log_info("sealing a run", {{"run", info_.run_id},
                             {"generation", info_.generation},
                             {"is_complete", seal.is_complete},
                             {"schedule_count", seal.schedule_count}});
  change_run([seal, read_groups, throughput = info_.throughput](RunInfo& run) {
    // A group that was added meanwhile may have a conflicting record. The next round reads it.
    if (run.storage_groups != read_groups) return;
    run.phase = RunPhase::kSealed;
    run.seal = seal;
    if (seal.is_complete) run.stop_reason = StopReason::kNone;
    run.throughput = throughput;
    run.throughput.push_back({seal.finish_unix_time_ms, seal.schedule_count});
  });
}

void ActiveRun::change_run(const std::function<void(RunInfo&)>& change) {
  context_.catalog.update_run(
      info_.run_id,
      [change, generation = info_.generation](RunInfo& run) {
        if (run.generation != generation || run.is_sealed()) return false;
        change(run);
        return true;
      },
      scope_.bind_callback(std::bind_front(&ActiveRun::finish_transition, this)));
}

void ActiveRun::finish_transition(const Result<>& result) {
  record_attempt(transition_failures_,
                 result.is_ok() ? std::nullopt : std::optional(result.get_error()));
  if (result.is_ok()) {
    is_transitioning_ = false;
    return context_.on_refresh();
  }
  log_warning("cannot stop or seal a run",
              {{"run", info_.run_id}, {"cause", result.get_error().what()}});
  scope_.post_task(kTuning.lifecycle.transition_retry_delay_ms,
                   [this] { is_transitioning_ = false; });
}

}  // namespace heddle
