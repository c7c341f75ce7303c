#include "cluster/coordinator/run_service.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/address.h"
#include "base/log.h"
#include "base/text.h"
#include "cluster/coordinator/permissions.h"
#include "cluster/coordinator/progress.h"
#include "search/schedule/binary_codec.h"
#include "storage/ledger/write_access.h"

namespace heddle {
namespace {

constexpr size_t kMaxActiveRunCount = 256;
constexpr size_t kMaxWaitingQueryCount = 4'096;
constexpr int64_t kMaxQueryWaitMs = 10'000;
constexpr size_t kMaxLiveOutputBytes = size_t{4} << 20;
constexpr size_t kMaxLiveResultBytes = size_t{16} << 20;

// A live result must fit in one message. Reports are read from storage, and have every output.
void set_live_result(RunResult result, v1::GetRunResponse& response) {
  std::vector<std::vector<BugGroup>*> bug_lists;
  for (ProgramResult& program : result.programs) {
    bug_lists.insert(bug_lists.end(),
                     {&program.bugs, &program.sampled_bugs, &program.timing_assumptions});
  }
  size_t output_bytes = 0;
  size_t max_bug_count = 0;
  for (std::vector<BugGroup>* bugs : bug_lists) {
    max_bug_count = std::max(max_bug_count, bugs->size());
    for (BugGroup& bug : *bugs) {
      output_bytes += bug.output.size();
      if (output_bytes > kMaxLiveOutputBytes) bug.output.clear();
    }
  }
  response.set_live_result(encode_run_result(result));
  while (response.live_result().size() > kMaxLiveResultBytes && max_bug_count > 0) {
    max_bug_count /= 1 + response.live_result().size() / kMaxLiveResultBytes;
    for (std::vector<BugGroup>* bugs : bug_lists)
      bugs->resize(std::min(bugs->size(), max_bug_count));
    response.set_omits_bugs(true);
    response.set_live_result(encode_run_result(result));
  }
}

// A lower limit would drop explored schedules, and their bugs, from the report.
void raise_limits(const v1::ChangeRunRequest& request, RunInfo& run) {
  const auto check_limit = [&](const std::string& name, std::string_view option,
                               std::optional<uint32_t> current_limit, uint32_t new_limit) {
    if (current_limit && new_limit >= *current_limit) return;
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} {} is lower than the limit of program {} in run {} ({}); resume "
                            "can only raise a limit, so start a new run for a lower one",
                            option, new_limit, quote_text(name), run.run_id,
                            current_limit ? std::to_string(*current_limit) : "unlimited"));
  };
  const bool has_switch_limit = std::ranges::any_of(
      list_limit_groups(run),
      [](const LimitGroup& group) { return group.limits.max_switches.has_value(); });
  const auto raise = [&](const std::string& name, TreeLimits& limits) {
    if (request.has_bound()) {
      check_limit(name, "--bound", limits.bound, request.bound());
      limits.bound = request.bound();
    }
    // In a suite with limited programs, the unlimited ones stay unlimited.
    if (request.has_max_switches() && (limits.max_switches || !has_switch_limit)) {
      check_limit(name, "--max-switches", limits.max_switches, request.max_switches());
      limits.max_switches = request.max_switches();
    }
  };
  for (ProgramSpec& program : run.programs) raise(program.name, program.limits);
  if (!run.program_list) return;
  for (LimitGroup& group : run.program_list->groups) raise(group.first_name, group.limits);
}

v1::ChangeOutcome make_unstored_outcome(const v1::ChangeId& change_id, const Result<>& result) {
  v1::CatalogEntry entry;
  add_change_outcome(entry, change_id, result);
  return entry.outcomes(0);
}

void exclude_worker(const std::string& name, RunInfo& run) {
  // An empty name would match the chunks that record no worker.
  if (!is_host_name(name)) {
    throw Error(ErrorCode::kInvalidInput, quote_text(name) + " is not the name of a worker");
  }
  std::erase(run.faulty_workers, name);
  if (std::ranges::count(run.excluded_workers, name) == 0) run.excluded_workers.push_back(name);
}

v1::ListRunsResponse make_run_page(const Catalog& catalog, const v1::ListRunsRequest& request) {
  v1::ListRunsResponse response;
  const auto& runs = catalog.get_runs();
  const uint64_t page_bytes = request.has_page_bytes() ? request.page_bytes() : UINT64_MAX;
  auto next = runs.upper_bound(request.after_run_id());
  for (size_t byte_count = 0; next != runs.end() && byte_count < page_bytes; ++next) {
    RunInfo summary = next->second;
    summary.throughput.clear();
    for (ProgramSpec& program : summary.programs) {
      program = {.name = program.name, .limits = program.limits, .settings = program.settings};
    }
    response.add_runs(encode_run(summary));
    byte_count += response.runs().rbegin()->size();
  }
  response.set_has_next_page(next != runs.end());
  return response;
}

}  // namespace

RunService::RunService(EventLoop& loop, Transport& transport, RunServiceContext context)
    : transport_(transport), context_(context), scope_(loop) {
  serve_method(transport, kSubmitRunMethod, std::bind_front(&RunService::submit_run, this));
  serve_change(kCancelRunMethod, &RunService::cancel_run);
  serve_change(kResumeRunMethod, &RunService::resume_run);
  serve_change(kRemoveRunMethod, &RunService::remove_run);
  serve_method(transport, kListRunsMethod, std::bind_front(&RunService::list_runs, this));
  serve_method(transport, kGetRunMethod, std::bind_front(&RunService::get_run, this));
}

v1::GetRunResponse RunService::make_run_response(const RunInfo& run) const {
  v1::GetRunResponse response;
  response.set_run(encode_run(run));
  response.set_storage_map(encode_storage_map(context_.ledger.get_storage_map()));
  return response;
}

void RunService::check_active_run_limit(const std::string& run_id) const {
  if (context_.runs.size() < kMaxActiveRunCount || context_.runs.contains(run_id)) return;
  throw Error(
      ErrorCode::kPermissionDenied,
      fmt::format("the cluster has its limit of {} running runs; wait for one or cancel one",
                  kMaxActiveRunCount));
}

void RunService::submit_run(const v1::SubmitRunRequest& request,
                            const Callback<v1::ChangeOutcome>& respond) {
  RunInfo submitted = decode_run(request.run());
  RunInfo run{submitted.run_id, submitted.options, std::move(submitted.programs),
              submitted.semantics_version};
  run.program_list = std::move(submitted.program_list);
  run.storage_groups = std::move(submitted.storage_groups);
  const Caller caller = transport_.get_caller();
  run.owner_name = caller.user_name;
  run.team_name = caller.team_name;
  run.submit_unix_time_ms = run.start_unix_time_ms = scope_.get_loop().get_unix_time_ms();
  log_info(
      "run submitted",
      {{"run", run.run_id}, {"owner", run.owner_name}, {"program_count", count_programs(run)}});
  const Result<> access = capture_result([&] { check_team_suffix(caller, run.run_id); });
  if (!access.is_ok()) return respond(make_unstored_outcome(request.change_id(), access));
  const auto check_submission = [this, run] {
    check_semantics_version(run);
    validate_run(run);
    check_active_run_limit(run.run_id);
  };
  context_.catalog.create_run(request.change_id(), run, check_submission, respond);
}

// The team of a run never changes, so an old copy of it suffices, and all attempts get the same
// refusal without a write.
void RunService::serve_change(const Method<v1::ChangeRunRequest, v1::ChangeOutcome>& method,
                              ChangeHandler handler) {
  const auto authorize = [this, handler](const v1::ChangeRunRequest& request,
                                         const Callback<v1::ChangeOutcome>& respond) {
    const auto on_run = [=, this, caller = transport_.get_caller()](Result<RunInfo> run) {
      if (!run.is_ok() && run.get_error().get_code() != ErrorCode::kNotFound)
        return respond(run.get_error());
      // An absent run might be created before the handler's change. A deletion is permanent.
      if (run.is_ok() || !context_.catalog.is_revoked(request.run_id())) {
        const Result<> access = capture_result([&] { check_run_access(caller, run.get_value()); });
        if (!access.is_ok()) return respond(make_unstored_outcome(request.change_id(), access));
      }
      (this->*handler)(request, respond);
    };
    const RunInfo* run = context_.catalog.find_run(request.run_id());
    run != nullptr ? on_run(*run) : context_.catalog.read_run(request.run_id(), on_run);
  };
  serve_method(transport_, method, authorize);
}

// The leader cancels such a run itself, and none is resumed, so every attempt has the same outcome.
// Storing that could make the record unreadable for the release that executes the run.
void RunService::change_executable_run(const v1::ChangeRunRequest& request,
                                       const Catalog::RunMutator& mutate,
                                       void (*check_other_run)(const RunInfo&),
                                       const Callback<v1::ChangeOutcome>& respond) {
  const RunInfo* run = context_.catalog.find_run(request.run_id());
  if (run == nullptr || run->semantics_version == kSemanticsVersion) {
    return context_.catalog.change_run(request, mutate, respond);
  }
  respond(
      make_unstored_outcome(request.change_id(), capture_result([&] { check_other_run(*run); })));
}

void RunService::cancel_run(const v1::ChangeRunRequest& request,
                            const Callback<v1::ChangeOutcome>& respond) {
  const auto cancel = [](RunInfo& run) {
    if (run.phase != RunPhase::kExploring) return false;
    begin_stopping(run, StopReason::kCancelled);
    return true;
  };
  change_executable_run(
      request, cancel, [](const RunInfo&) {}, respond);
}

void RunService::resume_run(const v1::ChangeRunRequest& request,
                            const Callback<v1::ChangeOutcome>& respond) {
  const auto resume = [this, request, now_ms = scope_.get_loop().get_unix_time_ms()](RunInfo& run) {
    check_active_run_limit(run.run_id);
    ++run.generation;
    run.phase = RunPhase::kExploring;
    run.stop_reason = StopReason::kNone;
    run.start_unix_time_ms = now_ms;
    run.options.fail_fast = false;
    run.options.deadline_ms.reset();
    if (request.has_deadline_ms()) run.options.deadline_ms = request.deadline_ms();
    if (request.has_max_slots()) run.options.max_slots = request.max_slots();
    raise_limits(request, run);
    for (const std::string& name : request.excluded_workers()) exclude_worker(name, run);
    validate_run(run);
    return true;
  };
  change_executable_run(request, resume, check_semantics_version, respond);
}

// On full or damaged storage, deleting a stopped run may be the only way to end it.
bool RunService::is_unsealable(const RunInfo& run) const {
  return run.phase == RunPhase::kStopping && context_.runs.at(run.run_id)->get_seal_error();
}

void RunService::remove_run(const v1::ChangeRunRequest& request,
                            const Callback<v1::ChangeOutcome>& respond) {
  const auto remove = [this](RunInfo& run) {
    if (!run.is_sealed() && !is_unsealable(run)) {
      throw Error(ErrorCode::kInvalidInput,
                  "run " + run.run_id + " is running; stop it with `heddle cancel` first");
    }
    run.phase = RunPhase::kDeleting;
    return true;
  };
  const auto on_outcome = [this, request, respond](const v1::ChangeOutcome& outcome) {
    context_.maintenance_tasks.free_deleted_run(request.run_id(), [=] { respond(outcome); });
  };
  context_.catalog.change_run(request, remove,
                              chain_callback<v1::ChangeOutcome>(respond, on_outcome));
}

void RunService::list_runs(const v1::ListRunsRequest& request,
                           const Callback<v1::ListRunsResponse>& respond) {
  context_.catalog.refresh_copy(chain_callback(
      respond, [=, this](std::monostate) { respond(make_run_page(context_.catalog, request)); }));
}

void RunService::get_run(const v1::GetRunRequest& request,
                         const Callback<v1::GetRunResponse>& respond) {
  if (queries_.size() >= kMaxWaitingQueryCount) {
    throw Error(ErrorCode::kUnavailable, "the coordinator has too many waiting clients");
  }
  context_.catalog.read_run(request.run_id(),
                            chain_callback<RunInfo>(respond, [=, this](const RunInfo& run) {
                              if (run.is_sealed()) return respond(make_run_response(run));
                              add_query({request, respond, run.generation});
                            }));
}

void RunService::add_query(RunQuery query) {
  const uint64_t query_id = ++last_query_id_;
  scope_.post_task(std::clamp<int64_t>(query.request.max_wait_ms(), 0, kMaxQueryWaitMs),
                   [this, query_id] { respond_to_running_query(query_id); });
  queries_[query_id] = std::move(query);
  respond_to_finished_queries();
}

// Afterwards, each remaining query has an ActiveRun of its generation.
void RunService::respond_to_finished_queries() {
  for (auto next = queries_.begin(); next != queries_.end();) {
    const auto& [query_id, query] = *next++;
    const RunInfo* run = context_.catalog.find_run(query.request.run_id());
    if (run == nullptr || run->generation != query.generation) {
      finish_query(query_id, Error(ErrorCode::kUnavailable, "the run changed during the request"));
    } else if (run->is_sealed()) {
      finish_query(query_id, make_run_response(*run));
    }
  }
}

void RunService::check_progress(const ActiveRun& run) const {
  if (const std::optional<Error> error = run.get_seal_error()) {
    throw Error(error->get_code(),
                fmt::format("run {} cannot be sealed: {}", run.get_info().run_id, error->what()));
  }
  if (context_.check_storage && run.get_info().phase == RunPhase::kExploring)
    context_.check_storage();
}

void RunService::respond_to_running_query(uint64_t query_id) {
  const auto query = queries_.find(query_id);
  if (query == queries_.end()) return;
  ActiveRun& run = *context_.runs.at(query->second.request.run_id());
  if (query->second.request.max_wait_ms() > 0) {
    const Result<> progress = capture_result([&] { check_progress(run); });
    if (!progress.is_ok()) return finish_query(query_id, progress.get_error());
  }
  if (!query->second.request.include_live_result() ||
      run.get_info().phase != RunPhase::kExploring) {
    v1::GetRunResponse response = make_run_response(run.get_info());
    if (run.get_info().phase == RunPhase::kStopping) {
      response.set_progress(
          encode_fields(RunProgress{.stall_cause = context_.stall_monitor.find_stall_cause(run)}));
    }
    return finish_query(query_id, std::move(response));
  }
  if (run.is_rebuilding()) {  // The client asks the next coordinator meanwhile.
    return finish_query(
        query_id,
        Error(ErrorCode::kUnavailable,
              "the coordinator has not yet read the run from a majority of the storage nodes"));
  }
  run.build_live_result([this, query_id, &run](Result<RunResult> result) {
    const std::string stall_cause = context_.stall_monitor.find_stall_cause(run);
    if (!result.is_ok()) {
      const Error& error = result.get_error();
      return finish_query(
          query_id,
          stall_cause.empty() ? error : Error(error.get_code(), stall_cause + "; " + error.what()));
    }
    RunProgress progress =
        estimate_progress(run, result.get_value(), context_.scheduler.get_fair_slot_count(run),
                          context_.storage_manager.get_available_bytes());
    progress.cluster_slot_count = context_.scheduler.get_slot_count();
    if (!stall_cause.empty()) progress.mark_stalled(stall_cause);
    v1::GetRunResponse response = make_run_response(run.get_info());
    scope_.run_blocking_task<v1::GetRunResponse>(
        [response = std::move(response), result = std::move(result.get_value()),
         progress = std::move(progress)]() mutable {
          set_live_result(std::move(result), response);
          response.set_progress(encode_fields(progress));
          return std::move(response);
        },
        std::bind_front(&RunService::finish_query, this, query_id));
  });
}

void RunService::finish_query(uint64_t query_id, Result<v1::GetRunResponse> response) {
  if (const auto query = queries_.extract(query_id)) query.mapped().respond(std::move(response));
}

}  // namespace heddle
