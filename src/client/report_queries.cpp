// The Client methods that read results.
#include "client/client.h"
#include "client/cluster_connection.h"

namespace heddle {
namespace {

constexpr int64_t kProgressIntervalMs = 500;

void load_sealed_result(ClusterConnection& connection, RunReport report,
                        const Callback<RunReport>& on_report) {
  const std::string result_id = report.run.seal.result_id;
  connection.ledger.get_artifact(
      result_id, [report = std::move(report), on_report](Result<std::string> bytes) mutable {
        on_report(capture_result<RunReport>([&] {
          report.result = decode_run_result(bytes.get_value());
          return std::move(report);
        }));
      });
}

// Calls `operation` with a verifier that lives until the operation's callback has run. For a
// running run, the verifier is refreshed from a caught-up majority first.
template <typename Value>
void run_with_verifier(ClusterConnection& connection, const RunInfo& run,
                       std::function<void(RunVerifier&, Callback<Value>)> operation,
                       Callback<Value> on_done) {
  const auto verifier = connection.verifiers.emplace(connection.verifiers.end(), connection.ledger,
                                                     run.run_id, list_tree_limits(run));
  const Callback<Value> finish = [&connection, verifier, on_done](Result<Value> result) {
    connection.scope.post_task(0,
                               [&connection, verifier] { connection.verifiers.erase(verifier); });
    on_done(std::move(result));
  };
  if (run.is_sealed()) return operation(*verifier, finish);
  verifier->refresh_chunks(chain_callback<bool>(finish, [=](bool is_current) {
    if (!is_current) return finish(make_catch_up_error());
    operation(*verifier, finish);
  }));
}

struct RunWait {
  ClusterConnection& connection;
  std::string run_id;
  Client::ProgressHandler on_progress;
  Callback<RunReport> on_report;
  std::optional<int64_t> last_contact_time_ms;
};

void poll_run(const std::shared_ptr<RunWait>& wait) {
  ClusterConnection& connection = wait->connection;
  const Callback<RunReport> finish_or_retry = [wait, &connection](Result<RunReport> report) {
    const bool is_outage =
        !report.is_ok() && report.get_error().get_code() == ErrorCode::kUnavailable;
    if (!is_outage || !wait->last_contact_time_ms ||
        connection.scope.get_time_ms() - *wait->last_contact_time_ms >
            connection.options.reconnect_timeout_ms) {
      return wait->on_report(std::move(report));
    }
    connection.scope.post_jittered_task(kProgressIntervalMs, [wait] { poll_run(wait); });
  };
  // The first query needs no storage node and returns at once, to establish that the run exists.
  const bool is_first = !wait->last_contact_time_ms;
  const bool include_live_result = !is_first && wait->on_progress;
  const auto on_status = [=, &connection](RunReport report) {
    wait->last_contact_time_ms = connection.scope.get_time_ms();
    if (report.run.is_sealed())
      return load_sealed_result(connection, std::move(report), finish_or_retry);
    poll_run(wait);
    if (include_live_result) wait->on_progress(report);
  };
  connection.query_run(wait->run_id, is_first ? 0 : kProgressIntervalMs, include_live_result,
                       chain_callback<RunReport>(finish_or_retry, on_status));
}

}  // namespace

void Client::get_status(const std::string& run_id, Callback<RunReport> on_report) {
  const auto on_run = [this, on_report](RunReport report) {
    if (!report.run.is_sealed()) return on_report(std::move(report));
    load_sealed_result(*connection_, std::move(report), on_report);
  };
  connection_->query_run(run_id, 0, true, chain_callback<RunReport>(on_report, on_run));
}

void Client::get_report(const std::string& run_id, Callback<RunReport> on_report) {
  const auto on_status = [this, on_report](const RunReport& status) {
    if (status.run.is_sealed()) return on_report(status);
    const auto on_result = [status, on_report](RunResult result) {
      on_report(RunReport{status.run, std::move(result), status.progress});
    };
    run_with_verifier<RunResult>(*connection_, status.run, &RunVerifier::build_exact_result,
                                 chain_callback<RunResult>(on_report, on_result));
  };
  get_status(run_id, chain_callback<RunReport>(on_report, on_status));
}

void Client::wait_for_run(const std::string& run_id, ProgressHandler on_progress,
                          Callback<RunReport> on_report) {
  poll_run(std::make_shared<RunWait>(
      RunWait{*connection_, run_id, std::move(on_progress), std::move(on_report)}));
}

void Client::stream_listing(const std::string& run_id, ListingRequest request, Callback<> on_done) {
  const auto on_report = [this, request = std::move(request),
                          on_done](const RunReport& report) mutable {
    const Result<> resolved = capture_result([&] {
      request.program_index = find_program_index(report.run, request.program_name);
      request.program_name = report.run.programs[request.program_index].name;
      if (report.run.is_sealed())
        request.chunk_set_id = report.result.chunk_set_ids.at(request.program_index);
    });
    if (!resolved.is_ok()) return on_done(resolved);
    const auto stream = [request](RunVerifier& verifier, Callback<> on_streamed) {
      verifier.stream_listing(request, std::move(on_streamed));
    };
    run_with_verifier<std::monostate>(*connection_, report.run, stream, on_done);
  };
  const Callback<RunReport> start_listing = chain_callback<RunReport>(on_done, on_report);
  const auto on_run = [this, start_listing](RunReport report) {
    if (!report.run.is_sealed()) return start_listing(std::move(report));
    load_sealed_result(*connection_, std::move(report), start_listing);
  };
  connection_->query_run(run_id, 0, false, chain_callback<RunReport>(on_done, on_run));
}

}  // namespace heddle
