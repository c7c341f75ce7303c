// Finds the workers that compute wrong records for one run.
//
// A check runs the start of one worker's chunk again on another worker. Its records are stored, so
// the verifier compares them like any repetition. A conflict then starts an Investigation. All of
// this is soft state: every coordinator follows the ledger, and only the leader sends commands.
#pragma once

#include <deque>
#include <random>

#include "cluster/coordinator/investigation.h"
#include "cluster/coordinator/program_snapshot.h"

namespace heddle {

class ResultChecker {
 public:
  ResultChecker(const RunInfo& run, const std::vector<ProgramState>& programs)
      : run_(run), programs_(programs), random_(std::hash<std::string>()(run.run_id)) {}

  VerifierObserver make_observer();
  void record_report(const v1::CheckReport& report);

  // Sends the next trial, and in a periodic round at most one check.
  void plan_checks(WorkerRegistry& workers, const RoundContext& context, bool is_periodic);

  // A faulty worker that `run` does not yet name, or null.
  const std::string* find_unrecorded_worker() const;
  // Whether a conflict awaits or has an investigation.
  bool is_investigating() const { return investigation_ || !conflicts_.empty(); }

 private:
  struct Conflict {
    CheckedRange range;
    std::set<std::string> worker_names;
  };

  struct WorkerChecks {
    std::optional<CheckedRange> unchecked_range;  // Of a recent chunk.
    uint32_t record_count = 0;                    // Of that chunk.
    uint32_t check_count = 0;                     // On either side of the comparison.
  };

  struct RunningCheck {
    std::string worker_name;
    int64_t start_age_ms = 0;
    double time_limit_ms = 0;
    double reserved_ms = 0;
    std::optional<size_t> trial_index;  // Into trial_reports_.
  };

  void add_chunk(const ChunkSummary& summary);
  void add_conflict(uint32_t program_index, PassId pass, const RecordConflict& conflict);
  bool is_trusted(const std::string& worker_name) const;
  void send_check(WorkerState& worker, const CheckedRange& range, RunningCheck check,
                  bool stores_records, const RoundContext& context);
  // Returns the worker, and whether it has a warm executor of the program.
  std::pair<WorkerState*, bool> choose_checker(WorkerRegistry& workers,
                                               const std::string& author_name,
                                               uint32_t program_index);
  void plan_regular_check(WorkerRegistry& workers, const RoundContext& context);
  void plan_trial(WorkerRegistry& workers, const RoundContext& context);
  // Returns false if the investigation cannot go on.
  bool start_trial(WorkerRegistry& workers, const RoundContext& context);
  std::optional<CheckedRange> choose_trial_range();
  void finish_trial();

  const RunInfo& run_;
  const std::vector<ProgramState>& programs_;
  std::mt19937_64 random_;

  std::map<std::string, WorkerChecks> checks_by_worker_;
  std::map<uint64_t, RunningCheck> running_checks_;  // By check ID.
  double budget_ms_ = 0;
  double stored_cost_ms_ =
      0;                // Of the checks in the ledger, which an earlier leader may have sent.
  double cost_ms_ = 0;  // With the failed and the running checks.

  std::vector<CheckedRange> sampled_ranges_;  // A uniform sample of the chunks.
  uint64_t sampled_chunk_count_ = 0;
  std::deque<Conflict> conflicts_;
  std::map<uint32_t, uint32_t> conflict_counts_;  // By program index.
  std::set<uint32_t> nondeterministic_indexes_;
  std::optional<Investigation> investigation_;
  CheckedRange trial_range_;
  TrialReports trial_reports_;
  size_t missing_report_count_ = 0;
  double trial_cost_ms_ = 0;
  std::set<std::string> faulty_workers_;
};

}  // namespace heddle
