#include "cluster/client/cluster_connection.h"

#include <fmt/core.h>

#include <algorithm>

#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr int64_t kMinCallBackoffMs = 5;
constexpr int64_t kMaxCallBackoffMs = 500;
constexpr int64_t kCallHedgeDelayMs = 500;

RunReport decode_run_response(RunInfo run, const v1::GetRunResponse& response) {
  RunReport report{std::move(run)};
  if (!response.live_result().empty()) {
    report.result = decode_run_result(response.live_result());
    report.omits_bugs = response.omits_bugs();
  }
  if (!response.progress().empty())
    report.progress = decode_fields<RunProgress>(response.progress());
  report.result.programs.resize(report.run.programs.size());
  report.progress.programs.resize(report.run.programs.size());
  return report;
}

}  // namespace

void ClusterConnection::send_attempt(const std::shared_ptr<Call>& call) {
  if (call->is_finished) return;
  const size_t index = coordinator_index_;
  const size_t coordinator_count = options.coordinator_names.size();
  const auto on_response = [this, call, index, coordinator_count](Result<std::string> response) {
    if (call->is_finished) return;
    if (response.is_ok() || response.get_error().get_code() != ErrorCode::kUnavailable) {
      call->is_finished = true;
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
    call->is_finished = true;
    // After `cluster rotate`, this client's authority verifies no coordinator again.
    const size_t unverified_count =
        std::ranges::count_if(call->causes_by_coordinator, [](const auto& entry) {
          return entry.second.find("certificate verify failed") != std::string::npos;
        });
    call->on_response(Error(unverified_count == coordinator_count ? ErrorCode::kPermissionDenied
                                                                  : ErrorCode::kUnavailable,
                            message));
  };
  // With several coordinators, one that hangs must leave time for another.
  const int64_t timeout_ms =
      std::clamp<int64_t>(call->deadline_time_ms - scope.get_time_ms(), 1,
                          options.timeout_ms / (coordinator_count > 1 ? 2 : 1));
  transport.send_request(options.coordinator_names.at(index), call->path, call->request, timeout_ms,
                         scope.bind_callback(on_response));
}

void ClusterConnection::schedule_hedged_attempt(const std::weak_ptr<Call>& weak_call, size_t offset,
                                                int64_t max_wait_ms) {
  const size_t index = (coordinator_index_ + offset) % options.coordinator_names.size();
  const int64_t delay_ms = max_wait_ms + static_cast<int64_t>(offset) * kCallHedgeDelayMs;
  scope.post_task(delay_ms, [this, weak_call, index, offset] {
    const std::shared_ptr<Call> call = weak_call.lock();
    if (!call || call->is_finished || call->attempt_count >= offset) return;
    const auto on_response = [this, call, index](Result<std::string> response) {
      if (!response.is_ok() || std::exchange(call->is_finished, true)) return;
      coordinator_index_ = index;
      call->on_response(std::move(response));
    };
    transport.send_request(options.coordinator_names[index], call->path, call->request,
                           options.timeout_ms / 2, scope.bind_callback(on_response));
  });
}

Result<RunInfo> ClusterConnection::accept_run_response(Result<v1::GetRunResponse>& response) {
  return capture_result<RunInfo>([&] {
    ledger.update_storage_map(decode_storage_map(response.get_value().storage_map()));
    return decode_run(response.get_value().run());
  });
}

void ClusterConnection::query_run_record(const std::string& run_id, Callback<RunInfo> on_run) {
  v1::GetRunRequest request;
  request.set_run_id(run_id);
  call_coordinator(kGetRunMethod, request,
                   [this, on_run = std::move(on_run)](Result<v1::GetRunResponse> response) {
                     on_run(accept_run_response(response));
                   });
}

void ClusterConnection::query_run(const std::string& run_id, int64_t max_wait_ms,
                                  bool include_live_result, Callback<RunReport> on_report) {
  v1::GetRunRequest request;
  request.set_run_id(run_id);
  request.set_max_wait_ms(max_wait_ms);
  request.set_include_live_result(include_live_result);
  const auto on_response = [this,
                            on_report = std::move(on_report)](Result<v1::GetRunResponse> response) {
    auto record = accept_run_response(response);
    if (!record.is_ok()) return on_report(record.get_error());
    // The callback is copied, and a live result can have 100,000 programs.
    const auto shared_response =
        std::make_shared<v1::GetRunResponse>(std::move(response.get_value()));
    const auto on_run = [on_report, shared_response](Result<RunInfo> run) {
      on_report(capture_result<RunReport>(
          [&] { return decode_run_response(std::move(run.get_value()), *shared_response); }));
    };
    program_lists.load_programs(std::move(record.get_value()), on_run);
  };
  call_coordinator(kGetRunMethod, request, on_response, max_wait_ms);
}

v1::ChangeId ClusterConnection::make_change_id(uint64_t earlier_change_count) const {
  v1::ChangeId change_id;
  change_id.set_nonce(scope.get_loop().generate_random_number());
  change_id.set_earlier_change_count(earlier_change_count);
  return change_id;
}

Callback<v1::ChangeOutcome> make_outcome_handler(const std::string& change,
                                                 const std::string& status_arguments,
                                                 Callback<> on_done) {
  return [=, on_done = std::move(on_done)](Result<v1::ChangeOutcome> response) {
    if (!response.is_ok()) {
      return on_done(Error(
          response.get_error().get_code(),
          fmt::format(
              "{}; the outcome is unknown: the {} may still take effect, so check `heddle {}`",
              response.get_error().what(), change, status_arguments)));
    }
    const v1::ChangeOutcome& outcome = response.get_value();
    if (!outcome.has_refusal_code()) return on_done(std::monostate());
    const uint32_t index = outcome.refusal_code();
    on_done(Error(index < kRefusalCodes.size() ? kRefusalCodes.at(index) : ErrorCode::kInternal,
                  outcome.refusal_message()));
  };
}

}  // namespace heddle
