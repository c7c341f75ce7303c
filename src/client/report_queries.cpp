// The Client methods that read results.
#include "client/client.h"
#include "client/cluster_connection.h"

namespace heddle {
namespace {

constexpr int64_t kProgressIntervalMs = 500;
constexpr int64_t kSealTimeoutMs = 60'000;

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

// The seal of a stopping run may omit chunks that a concurrent reader has counted. So a live result
// is returned only if the run still explores afterwards; otherwise the query waits for the seal.
class ResultQuery : public std::enable_shared_from_this<ResultQuery> {
 public:
  ResultQuery(ClusterConnection& connection, std::string run_id, bool is_exact,
              Callback<RunReport> on_report)
      : connection_(connection),
        run_id_(std::move(run_id)),
        is_exact_(is_exact),
        on_report_(std::move(on_report)),
        deadline_time_ms_(connection.scope.get_time_ms() + kSealTimeoutMs) {}

  void read_result() { query_run(0, true, &ResultQuery::handle_live_result); }

 private:
  void query_run(int64_t max_wait_ms, bool include_live_result,
                 void (ResultQuery::*on_exploring)(RunReport)) {
    const auto on_run = [this, self = shared_from_this(), on_exploring](RunReport report) {
      if (report.run.is_sealed())
        return load_sealed_result(connection_, std::move(report), on_report_);
      if (report.run.phase == RunPhase::kExploring) return (this->*on_exploring)(std::move(report));
      if (connection_.scope.get_time_ms() < deadline_time_ms_) {
        return query_run(kProgressIntervalMs, false, &ResultQuery::confirm_result);
      }
      on_report_(Error(ErrorCode::kUnavailable,
                       "run " + run_id_ + " is being sealed; `heddle wait` waits for its report"));
    };
    connection_.query_run(run_id_, max_wait_ms, include_live_result,
                          chain_callback<RunReport>(on_report_, on_run));
  }

  void handle_live_result(RunReport report) {
    report_ = std::move(report);
    if (!is_exact_) return query_run(0, false, &ResultQuery::confirm_result);
    const auto on_result = [this, self = shared_from_this()](RunResult result) {
      report_->result = std::move(result);
      query_run(0, false, &ResultQuery::confirm_result);
    };
    run_with_verifier<RunResult>(connection_, report_->run, &RunVerifier::build_exact_result,
                                 chain_callback<RunResult>(on_report_, on_result));
  }

  void confirm_result(RunReport current) {
    if (!report_ || report_->run.generation != current.run.generation) return read_result();
    on_report_(std::move(*report_));
  }

  ClusterConnection& connection_;
  const std::string run_id_;
  const bool is_exact_;
  const Callback<RunReport> on_report_;
  const int64_t deadline_time_ms_;
  std::optional<RunReport> report_;
};

}  // namespace

void Client::get_status(const std::string& run_id, Callback<RunReport> on_report) {
  std::make_shared<ResultQuery>(*connection_, run_id, false, std::move(on_report))->read_result();
}

void Client::get_report(const std::string& run_id, Callback<RunReport> on_report) {
  std::make_shared<ResultQuery>(*connection_, run_id, true, std::move(on_report))->read_result();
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
