// What a coordinator remembers about one program besides the ledger's coverage and the workers'
// leases. Losing it costs only time.
#pragma once

#include <map>
#include <set>

#include "cluster/run/control_protocol.h"
#include "cluster/run/run.h"
#include "search/explorer/estimator.h"
#include "storage/verifier/run_verifier.h"

namespace heddle {

inline constexpr size_t kMaxWorkersPerBlockedSchedule = 3;
inline constexpr int64_t kRetryPeriodMs = 60'000;

struct PassState {
  // Ranges that workers report as stored. The next refresh confirms them, or makes them free again.
  RangeSet claimed;
  RangeSet claimed_before_refresh;
  std::map<Prefix, int64_t> piece_durations_ms;        // By the first key of each released piece.
  std::map<std::string, RangeSet> attempts_by_worker;  // The leases that had a blocked schedule.
  RangeSet abandoned;                                  // Blocked on enough workers.
  int64_t transient_failure_count = 0;                 // Among the leases of attempts_by_worker.
};

// The workers that may yet retry a blocked schedule.
struct RetryCandidates {
  std::vector<std::string_view> names;
  size_t live_count = 0;  // The others are configured or were seen, and may return.
};

struct WorkEstimate {
  double schedule_count = 0;
  double core_ms = 0;
};

class ProgramState {
 public:
  ProgramState(const RunInfo& run, uint32_t program_index, const RunVerifier& verifier,
               size_t coordinator_count);

  // Its slot_index is not set.
  const v1::AssignCommand& get_assignment() const { return assignment_; }
  const PassCoverage& get_coverage(uint32_t pass) const;
  uint64_t get_stored_count() const;

  // The first key of each partition, then the end of the key space.
  const std::vector<Prefix>& get_partition_keys() const { return partition_keys_; }
  // For Membership::owns_partition. Consecutive partitions have consecutive numbers.
  uint64_t get_partition_number(const Prefix& key) const;

  void record_acknowledged_lease(const std::string& worker_name, const v1::LeaseReport& lease,
                                 int64_t now_ms);
  void record_released_pieces(const v1::ReleasedPieces& pieces);
  void record_estimate(const v1::EstimateReport& report);

  // Call these around each refresh of the verifier; the second only if it succeeds.
  void begin_refresh();
  void finish_refresh();

  // The candidates that recently failed on a large share of the schedules. It is
  // empty if that looks like a fault of the program.
  std::set<std::string> list_failing_workers(const RetryCandidates& candidates,
                                             int64_t now_ms) const;

  // Call this when every key is covered or abandoned. Returns whether the abandoned ranges get a
  // further round of attempts, and frees them once that is due. The rounds follow a transient
  // failure with exponential backoff, until kRetryPeriodMs have passed without a new record.
  bool retry_abandoned_ranges();

  const std::optional<TreeEstimate>& get_tree_estimate() const { return tree_estimate_; }
  std::optional<WorkEstimate> estimate_remaining_work() const;

  std::vector<PassState> passes;

  // The scheduler updates these in each round.
  bool is_finished = false;  // Every key is verified as covered, or abandoned.
  uint32_t busy_slot_count = 0;
  double schedule_time_ms = 0;                // By the latest lease reports; 0 if unknown.
  std::optional<double> leased_remaining_ms;  // Set if the last pass is under way.
  int64_t service_core_ms = 0;
  int64_t active_time_ms = 0;  // The wall time with a busy slot.
  int64_t last_estimate_active_time_ms = 0;
  int64_t age_ms = 0;  // Counted in rounds, so a pause or a clock jump does not add to it.

 private:
  struct RetryPeriod {
    uint64_t stored_count = 0;
    int64_t start_age_ms = 0;
    int64_t last_retry_ms = 0;  // Since start_age_ms.
  };

  const RunVerifier& verifier_;
  TreeLimits limits_;
  std::optional<SampleSpec> sample_;
  v1::AssignCommand assignment_;
  std::vector<Prefix> partition_keys_;
  std::map<std::string, int64_t> failure_times_ms_;
  bool has_executed_schedule_ = false;
  std::optional<RetryPeriod> retry_period_;
  std::optional<TreeEstimate> tree_estimate_;
};

}  // namespace heddle
