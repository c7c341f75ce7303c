// The Client methods that read results.
#include "cluster/client/baseline.h"
#include "cluster/client/client.h"
#include "cluster/client/cluster_connection.h"

namespace heddle {
namespace {

constexpr int64_t kProgressIntervalMs = 500;
// A live result lists every program, so a long one is requested less often.
constexpr int64_t kProgramsPerProgressIntervalMs = 25;
constexpr int64_t kStoppingPollIntervalMs = 50;
constexpr int64_t kSealTimeoutMs = 60'000;

void load_stored_result(ClusterConnection& connection, RunReport report,
                        const Callback<RunReport>& on_report) {
  const std::string result_id = report.run.seal.result_id;
  // The callback is copied for each block of the result, and a report can have 100,000 programs.
  const auto shared_report = std::make_shared<RunReport>(std::move(report));
  connection.ledger.get_artifact(result_id, [shared_report, on_report](Result<std::string> bytes) {
    on_report(capture_result<RunReport>([&] {
      shared_report->result = decode_run_result(bytes.get_value());
      return std::move(*shared_report);
    }));
  });
}

struct RunWait {
  ClusterConnection& connection;
  std::string run_id;
  Client::ProgressHandler on_progress;
  Callback<RunReport> on_report;
  int64_t outage_timeout_ms = connection.options.reconnect_timeout_ms;
  EventLoop::Task on_exploring;  // If set, it ends the wait when the run is exploring.
  // Initially that of the connection, which has usually just submitted or changed the run.
  std::optional<int64_t> last_contact_time_ms = connection.last_contact_time_ms;
  bool has_seen_run = false;
  int64_t progress_interval_ms = kProgressIntervalMs;
  std::optional<RunReport> last_progress;
  std::optional<RunReport> first_report;  // It has no result.
};

void poll_run(const std::shared_ptr<RunWait>& wait) {
  ClusterConnection& connection = wait->connection;
  const Callback<RunReport> finish_or_retry = [wait, &connection](Result<RunReport> report) {
    const bool is_outage =
        !report.is_ok() && report.get_error().get_code() == ErrorCode::kUnavailable;
    if (!is_outage || !wait->last_contact_time_ms ||
        connection.scope.get_time_ms() - *wait->last_contact_time_ms > wait->outage_timeout_ms) {
      return wait->on_report(std::move(report));
    }
    connection.scope.post_jittered_task(kProgressIntervalMs, [wait] { poll_run(wait); });
    std::optional<RunReport>& known =
        wait->last_progress ? wait->last_progress : wait->first_report;
    if (!known || !wait->on_progress) return;
    known->progress.mark_stalled(report.get_error().what());
    wait->on_progress(*known);
  };
  // The first query needs no storage node and returns at once, to establish that the run exists.
  const bool is_first = !wait->has_seen_run;
  const bool include_live_result = !is_first && wait->on_progress;
  const auto on_status = [=, &connection](RunReport report) {
    wait->last_contact_time_ms = connection.scope.get_time_ms();
    wait->has_seen_run = true;
    wait->progress_interval_ms = std::max(
        kProgressIntervalMs, std::ssize(report.run.programs) / kProgramsPerProgressIntervalMs);
    if (report.run.is_sealed()) {
      return load_stored_result(connection, std::move(report),
                                add_baseline_bugs(connection, finish_or_retry));
    }
    if (wait->on_exploring && report.run.phase == RunPhase::kExploring) return wait->on_exploring();
    poll_run(wait);
    if (is_first) wait->first_report = report;
    std::string stall_cause = report.progress.stall_cause;
    // The coordinators build no live result of a stopping run.
    if (include_live_result && report.run.phase == RunPhase::kExploring)
      wait->last_progress = RunReport{
          {}, std::move(report.result), std::move(report.progress), {}, report.omits_bugs};
    if (!wait->last_progress) return;
    wait->last_progress->progress.stall_cause = std::move(stall_cause);
    wait->last_progress->run = std::move(report.run);
    wait->on_progress(*wait->last_progress);
  };
  connection.query_run(wait->run_id, is_first ? 0 : wait->progress_interval_ms, include_live_result,
                       chain_callback<RunReport>(finish_or_retry, on_status));
}

enum class QueryKind : uint8_t { kStatus, kReport, kListing };

// The seal of a stopping run may omit chunks that a concurrent reader has counted. So what was read
// of a running run is used only if the run still explores afterwards. Otherwise a status query gets
// the stopping run's published status, and the other kinds wait for the seal.
class ResultQuery : public std::enable_shared_from_this<ResultQuery> {
 public:
  // For kListing, the query streams `listing` before it calls `on_report`.
  ResultQuery(ClusterConnection& connection, std::string run_id, QueryKind kind,
              Callback<RunReport> on_report, ListingRequest listing = {})
      : connection_(connection),
        run_id_(std::move(run_id)),
        kind_(kind),
        on_report_(std::move(on_report)),
        listing_(std::move(listing)) {}

  void read_result() { query_run(0, kind_ != QueryKind::kListing, &ResultQuery::read_chunks); }

 private:
  // Returns a callback that keeps the query alive, and finishes it on an error.
  template <typename Value>
  Callback<Value> bind_step(std::function<void(Value)> on_value) {
    return chain_callback<Value>(
        Callback<RunReport>(std::bind_front(&ResultQuery::finish_query, shared_from_this())),
        std::move(on_value));
  }

  void finish_query(Result<RunReport> report) {
    release_verifier();
    on_report_(std::move(report));
  }

  void release_verifier() {
    if (!verifier_) return;
    connection_.scope.post_task(0, [&verifiers = connection_.verifiers, verifier = *verifier_] {
      verifiers.erase(verifier);
    });
    verifier_.reset();
  }

  RunVerifier& create_verifier() {
    release_verifier();
    verifier_ = connection_.verifiers.emplace(connection_.verifiers.end(), connection_.ledger,
                                              run_id_, list_tree_limits(report_->run));
    (*verifier_)->exclude_workers(report_->run.excluded_workers);
    (*verifier_)->set_storage_groups(report_->run.storage_groups);
    return **verifier_;
  }

  void query_run(int64_t max_wait_ms, bool include_live_result,
                 void (ResultQuery::*on_exploring)(RunReport&)) {
    const auto on_run = [this, on_exploring](RunReport report) {
      const RunInfo& run = report.run;
      if (run.phase == RunPhase::kExploring) return (this->*on_exploring)(report);
      if (run.is_sealed() || (kind_ == QueryKind::kStatus && !run.seal.result_id.empty())) {
        return load_stored_result(
            connection_, std::move(report),
            bind_step<RunReport>(std::bind_front(&ResultQuery::use_stored_result, this)));
      }
      const int64_t now_ms = connection_.scope.get_time_ms();
      if (!seal_deadline_ms_) seal_deadline_ms_ = now_ms + kSealTimeoutMs;
      if (now_ms < *seal_deadline_ms_) {
        return query_run(kStoppingPollIntervalMs, false, &ResultQuery::use_live_result);
      }
      finish_query(
          Error(ErrorCode::kUnavailable,
                "run " + run_id_ + " is being sealed; `heddle wait` waits for its report"));
    };
    connection_.query_run(run_id_, max_wait_ms, include_live_result, bind_step<RunReport>(on_run));
  }

  void confirm_live_status() {
    connection_.query_run_record(run_id_, bind_step<RunInfo>([this](const RunInfo& run) {
                                   const bool is_current =
                                       run.phase == RunPhase::kExploring &&
                                       run.generation == report_->run.generation;
                                   is_current ? finish_query(std::move(*report_)) : read_result();
                                 }));
  }

  void read_chunks(RunReport& report) {
    report_ = std::move(report);
    if (kind_ == QueryKind::kStatus && !report_->omits_bugs) return confirm_live_status();
    create_verifier().refresh_chunks(bind_step<bool>([this](bool is_current) {
      if (is_current) return query_run(0, false, &ResultQuery::use_live_result);
      // A drain may be about to record where a group's chunks have moved.
      const std::string fault = (*verifier_)->get_group_fault();
      if (fault.empty() ||
          connection_.scope.get_time_ms() - start_time_ms_ >= connection_.options.timeout_ms) {
        return finish_query(make_catch_up_error(fault));
      }
      connection_.scope.post_task(kProgressIntervalMs,
                                  [self = shared_from_this()] { self->read_result(); });
    }));
  }

  void use_live_result(RunReport& current) {
    if (!report_ || report_->run.generation != current.run.generation) return read_result();
    if (kind_ == QueryKind::kListing) return stream_listing(**verifier_);
    const Callback<RunResult> on_result = bind_step<RunResult>([this](RunResult result) {
      report_->result = std::move(result);
      report_->omits_bugs = false;
      finish_query(std::move(*report_));
    });
    kind_ == QueryKind::kStatus ? (*verifier_)->build_live_result(on_result)
                                : (*verifier_)->build_exact_result(on_result);
  }

  void use_stored_result(RunReport report) {
    report_ = std::move(report);
    kind_ == QueryKind::kListing ? stream_listing(create_verifier())
                                 : finish_query(std::move(*report_));
  }

  void stream_listing(RunVerifier& verifier) {
    const RunInfo& run = report_->run;
    if (listing_.is_json && listing_.program_name.empty())
      return stream_programs(verifier, 0, run.programs.size());
    auto index =
        capture_result<uint32_t>([&] { return find_program_index(run, listing_.program_name); });
    if (!index.is_ok()) return finish_query(index.get_error());
    stream_programs(verifier, index.get_value(), index.get_value() + 1);
  }

  void stream_programs(RunVerifier& verifier, uint32_t index, uint32_t end_index) {
    if (index == end_index || *is_listing_closed_) return finish_query(std::move(*report_));
    ListingRequest request = listing_;
    request.program_index = index;
    request.program_name = report_->run.programs[index].name;
    request.write_lines = [write_lines = listing_.write_lines,
                           is_closed = is_listing_closed_](std::string_view lines) {
      *is_closed = !write_lines(lines);
      return !*is_closed;
    };
    const Result<> resolved = capture_result([&] {
      if (report_->run.is_sealed()) request.chunk_set_id = report_->result.chunk_set_ids.at(index);
    });
    if (!resolved.is_ok()) return finish_query(resolved.get_error());
    verifier.stream_listing(std::move(request),
                            bind_step<std::monostate>([=, this, &verifier](std::monostate) {
                              stream_programs(verifier, index + 1, end_index);
                            }));
  }

  ClusterConnection& connection_;
  const std::string run_id_;
  const QueryKind kind_;
  const Callback<RunReport> on_report_;
  const ListingRequest listing_;
  // Set off the loop when the consumer ends the listing.
  const std::shared_ptr<bool> is_listing_closed_ = std::make_shared<bool>();
  const int64_t start_time_ms_ = connection_.scope.get_time_ms();
  std::optional<int64_t> seal_deadline_ms_;
  std::optional<RunReport> report_;
  std::optional<std::list<RunVerifier>::iterator> verifier_;
};

}  // namespace

void Client::get_status(const std::string& run_id, Callback<RunReport> on_report) {
  std::make_shared<ResultQuery>(*connection_, run_id, QueryKind::kStatus,
                                add_baseline_bugs(*connection_, std::move(on_report)))
      ->read_result();
}

void Client::get_report(const std::string& run_id, Callback<RunReport> on_report) {
  std::make_shared<ResultQuery>(*connection_, run_id, QueryKind::kReport,
                                add_baseline_bugs(*connection_, std::move(on_report)))
      ->read_result();
}

void Client::wait_for_run(const std::string& run_id, ProgressHandler on_progress,
                          Callback<RunReport> on_report) {
  poll_run(std::make_shared<RunWait>(
      RunWait{*connection_, run_id, std::move(on_progress), std::move(on_report)}));
}

void Client::wait_for_cancelled_run(const std::string& run_id, Callback<RunReport> on_report) {
  const auto on_resumed = [=, this] { get_status(run_id, on_report); };
  const auto explain_outage = [on_report = std::move(on_report)](Result<RunReport> report) {
    if (report.is_ok()) return on_report(std::move(report));
    const ErrorCode code = report.get_error().get_code();
    if (code != ErrorCode::kUnavailable && code != ErrorCode::kPermissionDenied) {
      return on_report(std::move(report));
    }
    on_report(Error(code, std::string(report.get_error().what()) +
                              "; the run has stopped: `heddle wait` waits for its report, and "
                              "`heddle delete` discards it"));
  };
  poll_run(std::make_shared<RunWait>(RunWait{
      *connection_, run_id, {}, explain_outage, connection_->options.timeout_ms, on_resumed}));
}

void Client::stream_listing(const std::string& run_id, ListingRequest request, Callback<> on_done) {
  const auto on_report = chain_callback<RunReport>(
      on_done, [on_done](const RunReport&) { on_done(std::monostate()); });
  std::make_shared<ResultQuery>(*connection_, run_id, QueryKind::kListing, on_report,
                                std::move(request))
      ->read_result();
}

}  // namespace heddle
