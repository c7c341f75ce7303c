// One generation of an unsealed run: its view of the ledger, and its way to the seal.
#pragma once

#include "cluster/coordinator/catalog.h"
#include "cluster/coordinator/program_state.h"

namespace heddle {

struct ActiveRunContext {
  LedgerClient& ledger;
  Catalog& catalog;
  size_t coordinator_count;
  EventLoop::Task on_refresh;
  // Called before the refresh whose chunks a seal will contain.
  std::function<void(const std::string& run_id)> on_seal_start;
};

// Moves `run` to the phase kStopping, with no status result yet.
void begin_stopping(RunInfo& run, StopReason reason);

class ActiveRun {
 public:
  // `is_inherited`: the run is older than this coordinator, so workers may hold unreported leases.
  ActiveRun(ActiveRunContext context, const RunInfo& info, bool is_inherited);
  ~ActiveRun();

  const RunInfo& get_info() const { return info_; }
  // `info` is of the same generation.
  void update_info(const RunInfo& info);

  std::vector<ProgramState>& get_programs() { return programs_; }
  const std::vector<ProgramState>& get_programs() const { return programs_; }
  bool is_exploring() const { return info_.phase == RunPhase::kExploring; }
  // Whether `reference`, which has this run's ID, names one of its programs in this generation.
  bool has_program(const v1::ProgramReference& reference) const {
    return info_.generation == reference.generation() &&
           reference.program_index() < programs_.size();
  }
  // The time until the deadline, if any.
  std::optional<int64_t> get_time_left_ms() const;

  // Whether the coverage and the leases are known well enough to assign work.
  bool is_schedulable() const {
    return has_refreshed_ && !is_recovering() && info_.semantics_version == kSemanticsVersion;
  }
  bool is_recovering() const;
  // Whether the first refresh of an inherited run is still reading the ledger.
  bool is_rebuilding() const {
    return recovery_end_time_ms_ && !has_refreshed_ && !is_refresh_failing_;
  }
  // The time since the last failed refresh.
  int64_t get_storage_uptime_ms() const;

  // Why the run cannot end, if repeated attempts have failed.
  std::optional<Error> get_seal_error() const;

  void request_refresh();
  // Yields a result that includes every chunk acknowledged before the call. If this object is
  // destroyed first, `on_result` never runs.
  void build_live_result(Callback<RunResult> on_result);

  // Stops the run at its deadline or first bug, and seals it. Only the leader calls this.
  void advance_lifecycle(bool has_live_lease);

 private:
  struct FailureHistory {
    std::optional<Error> error;  // Of the last attempt.
    int64_t time_ms = 0;
    bool is_repeated = false;
  };

  void record_attempt(FailureHistory& history, std::optional<Error> error) const;
  int64_t estimate_age_ms(bool is_inherited) const;
  void refresh_periodically();
  // `on_done` receives the value of RunVerifier::refresh_chunks.
  void refresh_ledger(Callback<bool> on_done);
  void start_refresh();
  void record_throughput();
  void stop_run(StopReason reason);
  void publish_stopping_status();
  void seal_run();
  void commit_seal(const SealedResult& sealed, bool was_stopping);
  void change_run(const std::function<void(RunInfo&)>& change);
  void finish_transition(const Result<>& result);

  ActiveRunContext context_;
  RunInfo info_;
  RunVerifier verifier_;
  std::vector<ProgramState> programs_;

  std::optional<int64_t> recovery_end_time_ms_;
  std::optional<int64_t> deadline_time_ms_;
  std::optional<int64_t> stop_time_ms_;
  std::optional<int64_t> refresh_failure_time_ms_;
  FailureHistory refresh_failures_;
  FailureHistory transition_failures_;
  bool has_refreshed_ = false;
  bool is_refresh_failing_ = false;
  bool is_refreshing_ = false;
  bool is_transitioning_ = false;
  std::vector<Callback<bool>> next_refresh_callbacks_;
  int64_t throughput_interval_ms_ = 1'000;
  TaskScope scope_;
};

using ActiveRunMap = std::map<std::string, std::unique_ptr<ActiveRun>>;

// Returns null unless `reference` names a program of an unsealed run's current generation.
ProgramState* find_program(const ActiveRunMap& runs, const v1::ProgramReference& reference);

}  // namespace heddle
