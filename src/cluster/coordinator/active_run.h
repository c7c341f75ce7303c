// One generation of an unsealed run: its view of the ledger, and its way to the seal.
#pragma once

#include "cluster/coordinator/batch_planner.h"
#include "cluster/coordinator/catalog.h"
#include "cluster/coordinator/result_checker.h"
#include "cluster/run/program_list.h"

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

  // As the catalog holds it, possibly without the programs.
  const RunInfo& get_info() const { return info_; }
  // `info` is of the same generation.
  void update_info(const RunInfo& info);

  // Empty until the first refresh has loaded them.
  std::vector<ProgramState>& get_programs() { return programs_; }
  const std::vector<ProgramState>& get_programs() const { return programs_; }
  ProgramQueue& get_queue() { return queue_; }
  BatchPlanner& get_batch_planner() { return batch_planner_; }
  ResultChecker& get_checker() { return checker_; }
  // As of the last refresh.
  uint64_t get_stored_count() const { return stored_count_; }
  bool has_finished_all_programs() const { return queue_.is_finished(); }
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

  // As in RunVerifier.
  std::string get_group_fault() const { return verifier_ ? verifier_->get_group_fault() : ""; }
  // Why the run cannot end, if repeated attempts have failed.
  std::optional<Error> get_seal_error() const;

  // Ignores an event that is not about a program of this generation.
  void record_event(const std::string& worker_name, const v1::WorkerEvent& event);
  // Whether a worker has reported a stored range since the start of the last refresh.
  bool has_unverified_claims() const { return !claiming_indexes_.empty(); }

  void request_refresh();
  // Yields a result that includes every chunk acknowledged before the call. If this object is
  // destroyed first, `on_result` never runs.
  void build_live_result(Callback<RunResult> on_result);

  // Stops the run at its deadline or first bug, and seals it. Only the leader calls this.
  void advance_lifecycle(bool has_live_lease);

  // The scheduler updates these in each round. They include the batches.
  uint32_t busy_slot_count = 0;
  int64_t service_core_ms = 0;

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
  void load_and_refresh(const Callback<bool>& on_done);
  void start_refresh();
  void finish_refresh();
  void record_throughput();
  void record_faulty_worker(const std::string& worker_name);
  bool awaits_investigation();
  void stop_run(StopReason reason);
  void publish_stopping_status();
  void seal_run();
  void commit_seal(const SealedResult& sealed, const GroupNumbers& read_groups, bool was_stopping);
  void change_run(const std::function<void(RunInfo&)>& change);
  void finish_transition(const Result<>& result);

  ActiveRunContext context_;
  RunInfo info_;
  std::optional<ProgramListLoader> loader_;  // Until the following three are set.
  std::vector<ProgramSpec> specs_;
  std::optional<RunVerifier> verifier_;
  std::vector<ProgramState> programs_;
  ProgramQueue queue_{programs_};
  BatchPlanner batch_planner_{info_, programs_, queue_};
  ResultChecker checker_{info_, programs_};
  // The programs with claimed ranges, and those whose claims the running refresh is to confirm.
  std::set<uint32_t> claiming_indexes_;
  std::set<uint32_t> confirming_indexes_;
  uint64_t stored_count_ = 0;  // The sum of stored_counts_.
  std::vector<uint64_t> stored_counts_;

  std::optional<int64_t> recovery_end_time_ms_;
  std::optional<int64_t> deadline_time_ms_;
  std::optional<int64_t> stop_time_ms_;
  std::optional<int64_t> finish_time_ms_;       // When the leader first saw all programs finished.
  std::optional<int64_t> sampled_bug_time_ms_;  // When the leader first saw one.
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

}  // namespace heddle
