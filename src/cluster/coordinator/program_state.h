// What a coordinator remembers about one program besides the ledger's coverage and the workers'
// leases. Losing it costs only time.
#pragma once

#include <algorithm>
#include <map>

#include "cluster/coordinator/retry_policy.h"
#include "cluster/coordinator/reversal_backoff.h"
#include "cluster/coordinator/run_planner.h"
#include "cluster/coordinator/scheduling_tuning.h"
#include "cluster/coordinator/work_estimator.h"
#include "cluster/run/control_protocol.h"
#include "cluster/run/run.h"
#include "storage/verifier/run_verifier.h"

namespace heddle {

struct SlotId {
  std::string worker_name;
  uint32_t slot_index = 0;
};

struct PassState {
  // Ranges that workers report as stored. The next refresh confirms them, or makes them free again.
  RangeSet claimed;
  RangeSet claimed_before_refresh;
  std::map<Prefix, int64_t> piece_durations_ms;  // By the first key of each released piece.

  // Notes the key at which the slot of a finished lease reuses the most: the next subtree of its
  // chain (see subtree_selector.h), or else the end of its range.
  void record_continuation(const std::string& worker_name, const v1::LeaseReport& lease);
  std::map<Prefix, SlotId> slots_by_continuation;
  bool uses_chains = false;  // As of the last survey.
  // The first key of a grant that was left to another coordinator, and since when.
  std::optional<Prefix> deferred_key;
  int64_t deferral_time_ms = 0;
};

struct WorkEstimate {
  double total_schedule_count = 0;
  double core_ms = 0;  // What remains.
};

class ProgramState {
 public:
  ProgramState(const RunInfo& run, uint32_t program_index, const RunVerifier& verifier,
               size_t coordinator_count);

  // Its slot_index is not set.
  const v1::AssignCommand& get_assignment() const { return assignment_; }
  bool is_sampling() const { return sample_.has_value(); }
  const PassCoverage& get_coverage(PassId pass) const;
  uint64_t get_stored_count() const;

  // The deepening passes up to the deepening limit, then the sweep.
  const std::vector<PassId>& get_planned_passes() const { return planned_passes_; }
  uint32_t get_deepening_limit() const { return assignment_.deepening_limit(); }
  void set_deepening_limit(uint32_t limit);
  // Sets the limit that suits `plan` and the estimates, for a run with `slot_count` slots.
  void update_deepening_limit(double slot_count);
  // The lowest prefix length of `pass` that no earlier pass covers.
  uint32_t get_min_length(PassId pass) const;
  // Whether deepening passes were planned ahead of `lease` after its grant.
  bool is_postponed(const v1::LeaseReport& lease) const {
    return std::max(lease.min_length(), 1U) <= get_deepening_limit() &&
           get_deepening_limit() < lease.max_length();
  }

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

  // `leased_ms` is the known work in the open passes, of which `first_open_pass` is the first.
  // `is_all_work`: the size of every remaining range is known.
  void record_open_passes(PassId first_open_pass, double leased_ms, bool is_all_work);
  // Leaves the remaining work to the probes, while the leases hold only a part of it.
  void discard_lease_estimate() { work_.unswept_count.reset(); }
  const std::optional<TreeEstimate>& get_tree_estimate() const { return work_.tree; }
  std::optional<WorkEstimate> estimate_remaining_work() const;
  double estimate_next_length_core_ms() const;
  // The mean time of one subtree of the root in `pass`; 0 until the executors are warm.
  double estimate_subtree_time_ms(PassId pass) const;

  std::map<PassId, PassState> passes;
  RetryPolicy retries;
  ProgramPlan plan;
  bool is_plan_stale = false;  // An estimate has arrived since the plan was made.

  // The scheduler updates these in each round.
  bool is_finished = false;  // Every key is verified as covered, or abandoned.
  uint32_t busy_slot_count = 0;
  double schedule_time_ms = 0;  // By the latest lease reports; 0 if unknown.
  int64_t startup_ms = 0;       // Of a cold executor on one of the slower workers.
  int64_t service_core_ms = 0;
  int64_t active_time_ms = 0;  // The wall time with a busy slot.
  int64_t last_estimate_active_time_ms = 0;
  int64_t next_prediction_age_ms = 0;
  int64_t age_ms = 0;  // Counted in rounds, so a pause or a clock jump does not add to it.

 private:
  uint64_t count_covered_schedules(uint32_t max_length) const;

  const RunVerifier& verifier_;
  WorkEstimator work_;
  ReversalBackoff deepening_backoff_;
  std::vector<PassId> planned_passes_;
  std::optional<SampleSpec> sample_;
  v1::AssignCommand assignment_;
  std::vector<Prefix> partition_keys_;
  uint64_t initial_stored_count_ = 0;  // When service_core_ms was 0.
};

}  // namespace heddle
