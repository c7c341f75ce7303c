// The Client methods that list and change runs.
#include "cluster/client/client.h"

#include <algorithm>

#include "base/text.h"
#include "cluster/client/cluster_connection.h"
#include "search/chunk/chunk_summary.h"

namespace heddle {
namespace {

constexpr uint64_t kRunPageBytes = uint64_t{4} << 20;

v1::ChangeRunRequest make_change_request(const std::string& run_id) {
  v1::ChangeRunRequest request;
  request.set_run_id(run_id);
  return request;
}

void request_run_change(ClusterConnection& connection,
                        const Method<v1::ChangeRunRequest, v1::ChangeOutcome>& method,
                        const v1::ChangeRunRequest& request, const Callback<>& on_done) {
  v1::CountChangesRequest subject;
  subject.set_run_id(request.run_id());
  connection.request_change(subject, method, request, on_done,
                            make_outcome_handler("command", "status " + request.run_id(), on_done));
}

// Fails with kInvalidInput unless each of the workers has stored a chunk of `run`.
void check_chunk_authors(ClusterConnection& connection, const RunInfo& run,
                         const std::vector<std::string>& worker_names, const Callback<>& on_done) {
  const auto unseen_names =
      std::make_shared<std::set<std::string>>(worker_names.begin(), worker_names.end());
  for (const std::string& name : run.faulty_workers) unseen_names->erase(name);
  if (unseen_names->empty()) return on_done(std::monostate());
  const auto verifier = connection.verifiers.emplace(connection.verifiers.end(), connection.ledger,
                                                     run.run_id, list_tree_limits(run));
  verifier->set_storage_groups(run.storage_groups);
  verifier->set_observer({.on_chunk = [unseen_names](const ChunkSummary& summary) {
    unseen_names->erase(summary.header.statistics.timing.worker_name);
  }});
  verifier->refresh_chunks([=, &connection, run_id = run.run_id](Result<bool> is_current) {
    connection.scope.post_task(0,
                               [&connection, verifier] { connection.verifiers.erase(verifier); });
    if (!is_current.is_ok()) return on_done(is_current.get_error());
    if (unseen_names->empty()) return on_done(std::monostate());
    if (!is_current.get_value()) return on_done(make_catch_up_error());
    on_done(Error(ErrorCode::kInvalidInput,
                  "run " + run_id + " has no result of a worker " +
                      quote_text(*unseen_names->begin()) +
                      "; take the name from its report or from `heddle cluster status`"));
  });
}

// Appends the runs whose IDs follow those of `runs`.
void list_remaining_runs(ClusterConnection& connection,
                         const std::shared_ptr<std::vector<RunInfo>>& runs,
                         const Callback<std::vector<RunInfo>>& on_runs) {
  v1::ListRunsRequest request;
  request.set_page_bytes(kRunPageBytes);
  if (!runs->empty()) request.set_after_run_id(runs->back().run_id);
  const auto on_page = [&connection, runs, on_runs](Result<v1::ListRunsResponse> page) {
    const Result<> decoded = capture_result([&] {
      for (const std::string& bytes : page.get_value().runs()) runs->push_back(decode_run(bytes));
    });
    if (!decoded.is_ok()) return on_runs(decoded.get_error());
    if (page.get_value().has_next_page()) return list_remaining_runs(connection, runs, on_runs);
    std::ranges::sort(*runs, std::greater(), &RunInfo::submit_unix_time_ms);
    on_runs(std::move(*runs));
  };
  connection.call_coordinator(kListRunsMethod, request, on_page);
}

}  // namespace

Client::Client(EventLoop& loop, Transport& transport, ClientOptions options)
    : connection_(std::make_unique<ClusterConnection>(loop, transport, std::move(options))) {}

Client::~Client() = default;

void Client::get_run(const std::string& run_id, Callback<RunInfo> on_run) {
  connection_->query_run(run_id, 0, false,
                         chain_callback<RunReport>(on_run, [on_run](RunReport report) {
                           on_run(std::move(report.run));
                         }));
}

void Client::get_run_record(const std::string& run_id, Callback<RunInfo> on_run) {
  connection_->query_run_record(run_id, std::move(on_run));
}

// The query avoids a catalog write for a run that has stopped, as after every local `heddle run`.
void Client::cancel_run(const std::string& run_id, Callback<> on_done) {
  connection_->query_run_record(
      run_id, chain_callback<RunInfo>(on_done, [=, this](const RunInfo& run) {
        if (run.phase != RunPhase::kExploring) return on_done(std::monostate());
        request_run_change(*connection_, kCancelRunMethod, make_change_request(run_id), on_done);
      }));
}

void Client::resume_run(const std::string& run_id, ResumeOptions options, Callback<> on_done) {
  v1::ChangeRunRequest request = make_change_request(run_id);
  if (options.bound) request.set_bound(*options.bound);
  if (options.max_switches) request.set_max_switches(*options.max_switches);
  if (options.deadline_ms) request.set_deadline_ms(*options.deadline_ms);
  if (options.max_slots) request.set_max_slots(*options.max_slots);
  request.mutable_excluded_workers()->Assign(options.excluded_workers.begin(),
                                             options.excluded_workers.end());
  const auto send_request = [=, this](std::monostate) {
    request_run_change(*connection_, kResumeRunMethod, request, on_done);
  };
  if (options.excluded_workers.empty()) return send_request({});
  get_run(run_id, chain_callback<RunInfo>(on_done, [=, this](const RunInfo& run) {
            check_chunk_authors(*connection_, run, options.excluded_workers,
                                chain_callback(on_done, send_request));
          }));
}

// The query tells an unknown run from one that a simultaneous command deletes, which is no error.
void Client::delete_run(const std::string& run_id, Callback<> on_done) {
  const auto on_removal = [on_done](const Result<>& removed) {
    const bool is_absent =
        !removed.is_ok() && removed.get_error().get_code() == ErrorCode::kNotFound;
    on_done(is_absent ? std::monostate{} : removed);
  };
  connection_->query_run_record(run_id, chain_callback<RunInfo>(on_done, [=, this](const RunInfo&) {
                                  request_run_change(*connection_, kRemoveRunMethod,
                                                     make_change_request(run_id), on_removal);
                                }));
}

void Client::list_runs(Callback<std::vector<RunInfo>> on_runs) {
  list_remaining_runs(*connection_, std::make_shared<std::vector<RunInfo>>(), on_runs);
}

}  // namespace heddle
