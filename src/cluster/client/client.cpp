// The Client methods that list and change runs.
#include "cluster/client/client.h"

#include <algorithm>

#include "cluster/client/cluster_connection.h"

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
  request_run_change(*connection_, kResumeRunMethod, request, on_done);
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
