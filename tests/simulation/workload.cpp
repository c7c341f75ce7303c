#include "simulation/workload.h"

#include <algorithm>
#include <sstream>

#include "base/log.h"
#include "cluster/run/control_protocol.h"
#include "simulation/violation.h"

namespace heddle {
namespace {

// A run has at most a few minutes of work for one core.
constexpr int64_t kSealTimeoutMs = 20 * 60'000;
// Delayed attempts arrive before the recovery period after the last fault ends.
constexpr int64_t kMaxAttemptDelayMs = 15'000;
constexpr int64_t kOldUploadAgeMs = int64_t{3} * 24 * 3'600'000;

}  // namespace

Workload::Workload(SimulatedCluster& cluster, LedgerHistory& ledger, bool has_many_programs)
    : cluster_(cluster),
      simulation_(cluster.simulation),
      ledger_(ledger),
      has_many_programs_(has_many_programs),
      has_bugs_(simulation_.draw_boolean(0.6)),
      has_divergences_(simulation_.draw_boolean(0.2)),
      has_conflicts_(simulation_.draw_boolean(0.25)),
      has_unrunnable_schedules_(simulation_.draw_boolean(0.1)),
      max_run_count_(simulation_.draw_integer(1, 3)),
      enabled_requests_{&Workload::query_status, &Workload::query_status, &Workload::query_status,
                        &Workload::query_listings, &Workload::query_listings} {
  for (const Request request : {&Workload::cancel_run, &Workload::resume_run}) {
    if (simulation_.draw_boolean(0.35)) enabled_requests_.push_back(request);
  }
  for (const Request request : {&Workload::delete_run, &Workload::toggle_drain}) {
    if (simulation_.draw_boolean(0.15)) enabled_requests_.push_back(request);
  }
  simulation_.observe_call = std::bind_front(&Workload::repeat_change_later, this);
  cluster.get_environment(cluster.worker_names.back()).fingerprint_salt = 1;
  for (const std::string& name : cluster.worker_names) {
    SimulatedEnvironment& environment = cluster.get_environment(name);
    environment.is_unrunnable = std::bind_front(&Workload::is_unrunnable, this);
    if (simulation_.draw_boolean(0.1)) environment.slowdown = 3;
  }
}

SimulatedProgram Workload::draw_program() {
  const auto draw = [this](int64_t minimum, int64_t maximum) {
    return static_cast<uint32_t>(simulation_.draw_integer(minimum, maximum));
  };
  SimulatedProgram program{.model = {.thread_count = draw(2, 3),
                                     .operation_count = draw(1, 3),
                                     .seed = draw(0, INT32_MAX),
                                     .operation_count_spread = draw(0, 1),
                                     .slow_path_operation_count = draw(0, 1) * 4,
                                     .bug_period = has_bugs_ ? draw(5, 300) : 0,
                                     .divergence_period = has_divergences_ ? draw(20, 500) : 0,
                                     .salt_period = has_conflicts_ ? draw(10, 300) : 0},
                           .limits = {std::min(draw(0, 5), kMaxSimulatedBound)},
                           .startup_time_us = draw(1'000, 500'000)};
  if (simulation_.draw_boolean(0.3)) program.limits.max_switches = draw(1, kMaxSimulatedSwitches);
  program.schedule_time_us = draw(1'000, 50'000) * std::ssize(cluster_.worker_names);
  return program;
}

SimulatedProgram Workload::draw_small_program() {
  SimulatedProgram program = draw_program();
  program.model.thread_count = 2;
  program.model.slow_path_operation_count = 0;
  program.schedule_time_us /= 8;
  program.startup_time_us /= 4;
  // Two such programs make the run's list of programs an artifact.
  if (simulation_.draw_boolean(0.15)) program.description_bytes = 70'000;
  return program;
}

RunOptions Workload::draw_run_options() {
  RunOptions options{.label = std::to_string(++submission_count_),
                     .priority = static_cast<uint32_t>(simulation_.draw_integer(1, 3)),
                     .max_slots = simulation_.draw_boolean(0.1) ? 3U : 0U,
                     .fail_fast = simulation_.draw_boolean(0.1)};
  // A deadline that a program cannot meet makes the run explore it by prefix length.
  if (simulation_.draw_boolean(0.4)) options.deadline_ms = simulation_.draw_integer(1, 30'000);
  if (simulation_.draw_boolean(0.1)) {
    options.sample = {.sample_count = 300, .depth = 3, .first_seed = 2};
  }
  return options;
}

bool Workload::is_unrunnable(const Prefix& prefix) const {
  return has_unrunnable_schedules_ && prefix.size() == 2 && prefix[0].step == 3 &&
         prefix[1].step == 6;
}

template <typename Value>
std::optional<Value> Workload::call_client(auto method, const RunHistory& run, auto... arguments) {
  Result<Value> result = simulation_.await_result<Value>(
      std::bind_front(method, &cluster_.get_client(), run.get_run_id(), arguments...),
      kSealTimeoutMs);
  if (result.is_ok()) {
    ++answer_count_;
    check_promise("deletion", !run.is_deletion_confirmed, "the deleted run {} answers a request",
                  run.get_run_id());
    return std::move(result.get_value());
  }
  const Error& error = result.get_error();
  log_info("request failed", {{"run", run.get_run_id()}, {"cause", error.what()}});
  check_promise("definite answer",
                !run.is_kept_after_refusal || error.get_code() != ErrorCode::kNotFound,
                "run {} is unknown after a refused deletion", run.get_run_id());
  check_promise("availability",
                run.is_deletion_requested ||
                    (error.get_code() == ErrorCode::kUnavailable && !expects_availability_),
                "a request for run {} failed: {}", run.get_run_id(), error.what());
  return std::nullopt;
}

void Workload::send_requests(int64_t duration_ms) {
  const int64_t end_time_ms = simulation_.get_time_ms() + duration_ms;
  while (simulation_.get_time_ms() < end_time_ms) {
    if (simulation_.draw_boolean(0.3)) cluster_.start_node("client");
    if (runs_.empty() || (std::ssize(runs_) < max_run_count_ && simulation_.draw_boolean(0.2))) {
      submit_run();
    } else if (simulation_.draw_boolean(0.1)) {
      check_run_list();
    } else {
      RunHistory& run = runs_[simulation_.draw_integer(0, std::ssize(runs_) - 1)];
      const int64_t index = simulation_.draw_integer(0, std::ssize(enabled_requests_) - 1);
      (this->*enabled_requests_[index])(run);
    }
    simulation_.run_for(simulation_.draw_boolean(0.3) ? 0 : simulation_.draw_integer(0, 3'000));
  }
}

void Workload::submit_run() {
  std::vector<SimulatedProgram> programs(simulation_.draw_integer(1, 3));
  for (SimulatedProgram& program : programs) program = draw_program();
  for (int64_t count = has_many_programs_ ? simulation_.draw_integer(3, 13) : 0; count > 0;
       --count) {
    programs.insert(programs.begin() + simulation_.draw_integer(0, std::ssize(programs)),
                    draw_small_program());
  }
  const RunOptions options = draw_run_options();
  // A new leader deletes an unsubmitted upload at once if its run ID has an old date.
  if (simulation_.draw_boolean(0.3)) cluster_.get_node("client").jump_clock(-kOldUploadAgeMs);
  try {
    runs_.emplace_back(cluster_.submit_run(programs, options), programs, options, ledger_);
  } catch (const Error& error) {
    check_promise("P5", error.get_code() == ErrorCode::kUnavailable && !expects_availability_,
                  "a submission failed: {}", error.what());
  }
}

std::optional<RunReport> Workload::read_report(RunHistory& run, bool is_exact) {
  const uint64_t acknowledgement_count = ledger_.get_acknowledgement_count();
  auto report = call_client<RunReport>(is_exact ? &Client::get_report : &Client::get_status, run);
  if (!report) return std::nullopt;
  log_info("report received", {{"run", run.get_run_id()},
                               {"is_exact", is_exact},
                               {"generation", report->run.generation},
                               {"phase", static_cast<int>(report->run.phase)},
                               {"first_count", report->result.programs[0].schedule_count}});
  run.check_report(*report, is_exact, acknowledgement_count);
  return report;
}

std::optional<std::string> Workload::read_listing(const RunHistory& run, uint32_t program_index,
                                                  ListingKind kind) {
  const auto text = std::make_shared<std::string>();
  ListingRequest request{.kind = kind, .program_name = fmt::format("program-{}", program_index)};
  request.write_lines = [text](std::string_view lines) { return !text->append(lines).empty(); };
  if (!call_client(&Client::stream_listing, run, request)) return std::nullopt;
  return *text;
}

// The second report tells whether the listings belong to the same generation as the first.
void Workload::query_listings(RunHistory& run) {
  const std::optional<RunReport> report = read_report(run, true);
  if (!report || run.is_sampling()) return;
  const auto drawn_index = simulation_.draw_integer(0, std::ssize(report->run.programs) - 1);
  for (uint32_t index = 0; index < run.get_program_count(); ++index) {
    if (index != drawn_index && !expects_availability_) continue;
    const auto schedules = read_listing(run, index, ListingKind::kSchedules);
    if (schedules) run.check_listed_count(*report, index, *schedules);
    const auto unexplored =
        report->run.is_sealed() ? read_listing(run, index, ListingKind::kUnexplored) : std::nullopt;
    const uint64_t acknowledgement_count = ledger_.get_acknowledgement_count();
    const auto later_report = call_client<RunReport>(&Client::get_status, run);
    if (!schedules || !later_report || later_report->run.generation != report->run.generation) {
      return;
    }
    unexplored ? run.check_sealed_listings(*report, index, {*schedules, *unexplored})
               : run.check_schedule_listing(*report, index, *schedules);
    run.check_report(*later_report, false, acknowledgement_count);
  }
}

void Workload::cancel_run(RunHistory& run) {
  log_info("cancelling", {{"run", run.get_run_id()}});
  run.is_cancel_requested = true;
  if (call_client(&Client::cancel_run, run)) run.is_cancel_confirmed = true;
}

void Workload::resume_run(RunHistory& run) {
  log_info("resuming", {{"run", run.get_run_id()}});
  ResumeOptions options;
  if (simulation_.draw_boolean(0.5)) options.bound = kMaxSimulatedBound;
  if (run.has_limited_switches()) options.max_switches = kMaxSimulatedSwitches;
  run.is_cancel_confirmed = false;
  if (call_client(&Client::resume_run, run, options)) {
    run.is_cancel_requested = run.has_unconfirmed_resume = false;
  } else {
    run.has_unconfirmed_resume = true;
  }
}

void Workload::delete_run(RunHistory& run) {
  if (run.is_kept_after_refusal) return;
  log_info("deleting", {{"run", run.get_run_id()}});
  const bool was_requested = std::exchange(run.is_deletion_requested, true);
  const auto send_deletion = [&](Client* client, const std::string& run_id,
                                 const Callback<bool>& on_answer) {
    client->delete_run(run_id, [on_answer](const Result<>& result) {
      if (result.is_ok() || result.get_error().get_code() == ErrorCode::kInvalidInput) {
        return on_answer(result.is_ok());
      }
      on_answer(result.get_error());
    });
  };
  const std::optional<bool> is_deleted = call_client<bool>(send_deletion, run);
  if (!is_deleted.has_value()) return;
  run.is_deletion_confirmed = *is_deleted;
  run.is_deletion_requested = *is_deleted || was_requested;
  if (run.is_deletion_requested || simulation_.draw_boolean(0.3)) return;
  // The delayed attempt then finds a sealed run, and no later deletion hides its effect.
  run.is_kept_after_refusal = true;
  cancel_run(run);
}

Result<> Workload::drain_first_worker(bool is_draining) {
  log_info("draining", {{"is_draining", is_draining}});
  return simulation_.await_result(std::bind_front(&Client::drain_worker, &cluster_.get_client(),
                                                  cluster_.worker_names.front(), is_draining));
}

void Workload::toggle_drain(RunHistory& /*run*/) {
  if (!is_drained_.has_value()) return;
  const Result<> result = drain_first_worker(!*is_drained_);
  if (result.is_ok()) {
    is_drained_ = !*is_drained_;
  } else if (result.get_error().get_code() == ErrorCode::kUnavailable) {
    is_drained_.reset();
  }
}

void Workload::check_and_end_drain() {
  const WorkerHealth health = cluster_.get_cluster_status().workers.at(0).health;
  const bool is_drained = health == WorkerHealth::kDraining || health == WorkerHealth::kDrained;
  check_promise("definite answer", is_drained == is_drained_.value_or(is_drained),
                "the first worker is {}, contrary to the last answer", get_health_name(health));
  if (is_drained) drain_first_worker(false).get_value();
}

void Workload::repeat_change_later(const ObservedCall& call) {
  const std::array<std::string_view, 5> paths{kSubmitRunMethod.path, kCancelRunMethod.path,
                                              kResumeRunMethod.path, kRemoveRunMethod.path,
                                              kDrainWorkerMethod.path};
  if (call.source != "client" || std::ranges::count(paths, call.path) == 0) return;
  // After a call without a response, an attempt that is lost for good must remain possible.
  if (!call.response.is_ok() && simulation_.draw_boolean(0.5)) return;
  delayed_client_.post_task(
      simulation_.draw_integer(0, kMaxAttemptDelayMs),
      [this, destination = call.destination, path = call.path, request = call.request] {
        log_info("delayed attempt", {{"path", path}});
        delayed_client_.send_request(destination, path, request, 1,
                                     [](const Result<std::string>&) {});
      });
}

void Workload::finish_runs() {
  expects_availability_ = true;
  check_and_end_drain();
  if (runs_.empty()) submit_run();
  for (RunHistory& run : runs_) {
    if (run.is_deletion_requested) continue;
    RunReport report = wait_for_seal(run);
    if (report.run.stop_reason != StopReason::kNone) {
      resume_run(run);
      report = wait_for_seal(run);
    }
    check_nothing_is_omitted(run, report);
  }
  check_run_list();
}

RunReport Workload::wait_for_seal(RunHistory& run) {
  const int64_t end_time_ms = simulation_.get_time_ms() + kSealTimeoutMs;
  while (true) {
    const uint64_t acknowledgement_count = ledger_.get_acknowledgement_count();
    RunReport report = *call_client<RunReport>(&Client::wait_for_run, run, nullptr);
    run.check_report(report, true, acknowledgement_count);
    for (const std::string& name : report.run.faulty_workers) {
      check_promise("faulty workers",
                    has_conflicts_ && name.starts_with(cluster_.worker_names.back()),
                    "run {} names the sound worker {}", run.get_run_id(), name);
    }
    if (!run.has_unreported_conflict(report)) {
      query_listings(run);
      return report;
    }
    check_promise("invariant 4", simulation_.get_time_ms() < end_time_ms,
                  "run {} is not reopened for a conflicting record", run.get_run_id());
    simulation_.run_for(20'000);
  }
}

void Workload::check_nothing_is_omitted(const RunHistory& run, const RunReport& report) {
  for (uint32_t index = 0; index < run.get_program_count(); ++index) {
    if (run.is_sampling()) {
      run.check_final_samples(report, index, std::bind_front(&Workload::is_unrunnable, this));
      continue;
    }
    std::istringstream listing(*read_listing(run, index, ListingKind::kUnexplored));
    for (std::string prefix, state; listing >> prefix >> state;) {
      check_promise(
          state == "blocked" ? "invariant 6" : "liveness",
          state == "diverged" || (state == "blocked" && is_unrunnable(parse_prefix(prefix))),
          "run {} ends with the runnable schedule {} {}", run.get_run_id(), prefix, state);
    }
  }
}

void Workload::check_run_list() {
  auto listed_runs = simulation_.await_result<std::vector<RunInfo>>(
      std::bind_front(&Client::list_runs, &cluster_.get_client()));
  if (!listed_runs.is_ok()) {
    return check_promise(
        "availability",
        listed_runs.get_error().get_code() == ErrorCode::kUnavailable && !expects_availability_,
        "the run list failed: {}", listed_runs.get_error().what());
  }
  for (const RunHistory& run : runs_) {
    const auto count =
        std::ranges::count(listed_runs.get_value(), run.get_run_id(), &RunInfo::run_id);
    check_promise("P5", count == 1 || run.is_deletion_requested,
                  "the accepted run {} is listed {} times", run.get_run_id(), count);
    check_promise("deletion", count == 0 || !run.is_deletion_confirmed,
                  "the deleted run {} is listed", run.get_run_id());
  }
  std::set<std::string> labels;
  for (const RunInfo& run : listed_runs.get_value()) {
    check_promise("idempotent submission", labels.insert(run.options.label).second,
                  "submission {} created two runs", run.options.label);
  }
}

std::vector<std::string> Workload::list_retained_run_ids() const {
  std::vector<std::string> run_ids;
  for (const RunHistory& run : runs_) {
    if (!run.is_deletion_requested) run_ids.push_back(run.get_run_id());
  }
  return run_ids;
}

}  // namespace heddle
