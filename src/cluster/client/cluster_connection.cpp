#include "cluster/client/cluster_connection.h"

#include <algorithm>

#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr int64_t kMinCallBackoffMs = 5;
constexpr int64_t kMaxCallBackoffMs = 500;

RunReport decode_run_response(const v1::GetRunResponse& response) {
  RunReport report{decode_run(response.run())};
  if (report.run.phase == RunPhase::kDeleting) {
    throw Error(ErrorCode::kNotFound, "run " + report.run.run_id + " is deleted");
  }
  if (!response.live_result().empty()) {
    report.result = decode_run_result(response.live_result());
    report.progress = decode_fields<RunProgress>(response.progress());
  }
  report.result.programs.resize(report.run.programs.size());
  report.progress.programs.resize(report.run.programs.size());
  return report;
}

}  // namespace

void ClusterConnection::send_attempt(const std::shared_ptr<Call>& call) {
  const size_t index = coordinator_index_;
  const size_t coordinator_count = options.coordinator_names.size();
  const auto on_response = [this, call, index, coordinator_count](Result<std::string> response) {
    if (response.is_ok() || response.get_error().get_code() != ErrorCode::kUnavailable) {
      return call->on_response(std::move(response));
    }
    // The first cause is kept, because the last attempt is usually cut short by the deadline.
    call->causes_by_coordinator.emplace(options.coordinator_names[index],
                                        response.get_error().what());
    coordinator_index_ = (index + 1) % coordinator_count;
    const auto round_count = static_cast<int64_t>(++call->attempt_count / coordinator_count);
    const int64_t backoff_ms =
        std::min(kMinCallBackoffMs * round_count * round_count, kMaxCallBackoffMs);
    if (scope.get_time_ms() + backoff_ms < call->deadline_time_ms) {
      return scope.post_jittered_task(backoff_ms, [this, call] { send_attempt(call); });
    }
    std::string message = "the cluster is unavailable";
    for (const auto& [name, cause] : call->causes_by_coordinator) {
      message += "; " + (cause.find(name) == std::string::npos ? name + ": " : "") + cause;
    }
    call->on_response(Error(ErrorCode::kUnavailable, message));
  };
  // With several coordinators, one that hangs must leave time for another.
  const int64_t timeout_ms =
      std::clamp<int64_t>(call->deadline_time_ms - scope.get_time_ms(), 1,
                          options.timeout_ms / (coordinator_count > 1 ? 2 : 1));
  transport.send_request(options.coordinator_names.at(index), call->path, call->request, timeout_ms,
                         scope.bind_callback(on_response));
}

void ClusterConnection::query_run(const std::string& run_id, int64_t max_wait_ms,
                                  bool include_live_result, Callback<RunReport> on_report) {
  v1::GetRunRequest request;
  request.set_run_id(run_id);
  request.set_max_wait_ms(max_wait_ms);
  request.set_include_live_result(include_live_result);
  send_run_query(request, on_report);
}

void ClusterConnection::send_run_query(const v1::GetRunRequest& request,
                                       const Callback<RunReport>& on_report) {
  call_coordinator(kGetRunMethod, request, [=, this](Result<v1::GetRunResponse> response) {
    auto report =
        capture_result<RunReport>([&] { return decode_run_response(response.get_value()); });
    if (!report.is_ok() || !response.get_value().is_cached_run())
      return on_report(std::move(report));
    confirm_cached_run(report.get_value().run, [=, this](const Result<>& confirmed) {
      if (confirmed.is_ok()) return on_report(report);
      v1::GetRunRequest uncached_request = request;
      uncached_request.set_forbids_cached_run(true);
      send_run_query(uncached_request, on_report);
    });
  });
}

// Some coordinator knows of each change that any client has seen, or that any seal depends on.
void ClusterConnection::confirm_cached_run(const RunInfo& run, const Callback<>& on_done) {
  v1::GetRunRequest request;
  request.set_protocol_version(kControlProtocolVersion);
  request.set_run_id(run.run_id);
  const auto on_response = [generation = run.generation, phase = run.phase,
                            on_answer = join_callbacks(options.coordinator_names.size(), on_done)](
                               Result<v1::GetRunResponse> response) {
    on_answer(capture_result([&] {
      const RunInfo other = decode_run(response.get_value().run());
      if (other.generation != generation || other.phase != phase) {
        throw Error(ErrorCode::kUnavailable, "the coordinators disagree about run " + other.run_id);
      }
    }));
  };
  for (const std::string& name : options.coordinator_names) {
    call_method(transport, name, kGetRunMethod, request, options.timeout_ms / 2,
                scope.bind_callback(on_response));
  }
}

}  // namespace heddle
