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
  std::map<Prefix, std::shared_ptr<const std::string>> piece_ancestors;  // The same.

  // Notes the key at which the slot of a finished lease reuses the most: the next subtree of its
  // chain (see subtree_selector.h), or else the end of its range.
  void record_continuation(const std::string& worker_name, const v1::LeaseReport& lease);
  std::map<Prefix, SlotId> slots_by_continuation;
  bool uses_chains = false;  // As of the last snapshot.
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
  ProgramState(const RunInfo& run, const ProgramSpec& spec, uint32_t program_index,
               const RunVerifier& verifier, size_t coordinator_count);

  // Its slot_index is not set.
  const v1::AssignCommand& get_assignment() const { return assignment_; }
  const TreeLimits& get_limits() const { return work_.limits; }
  bool is_sampling() const { return sample_.has_value(); }
  const PassCoverage& get_coverage(PassId pass) const;
  // Whether no worker has reported the outcome of the root yet.
  bool awaits_root() const {
    return !sample_ && is_batchable && schedule_time_ms == 0 && get_stored_count() == 0;
  }
  uint64_t get_stored_count() const;

  const ProgramPlan& get_plan() const { return plan_; }
  void set_plan(const ProgramPlan& plan);
  // Whether update_deepening_limit has not seen the plan.
  bool has_new_plan() const { return has_new_plan_; }

  // The deepening passes up to the deepening limit, then the sweep.
  const std::vector<PassId>& get_planned_passes() const { return planned_passes_; }
  uint32_t get_deepening_limit() const { return assignment_.deepening_limit(); }
  void set_deepening_limit(uint32_t limit);
  // Sets the limit that suits the plan and the estimates, for `slot_count` slots.
  void update_deepening_limit(double slot_count);
  uint32_t get_next_length() const { return work_.next_length; }
  uint32_t get_sweep_length() const { return planned_passes_.back().max_length; }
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

  void record_batch_item(const std::string& worker_name, const v1::BatchItemReport& report,
                         int64_t now_ms);

  // The leases for the keys of the passes of `max_length` that are neither covered nor claimed.
  std::vector<v1::LeaseReport> list_open_leases(uint32_t max_length) const;
  // Its ID and slot are not set.
  v1::LeaseReport make_lease(PassId pass, const KeyRange& range) const;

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
  PlannedProgram describe_work() const;
  // Raises the duration of a piece that suits fast schedules to one that suits this program's.
  int64_t scale_piece_duration(int64_t duration_ms) const;
  // The mean time of one subtree of the root in `pass`; 0 until the executors are warm.
  double estimate_subtree_time_ms(PassId pass) const;

  std::map<PassId, PassState> passes;
  RetryPolicy retries;
  bool is_batchable = true;  // Cleared permanently by a blocked schedule or a failed item.

  // The scheduler updates these in each round.
  bool is_finished = false;  // Every key is verified as covered, or abandoned.
  uint32_t busy_slot_count = 0;
  double schedule_time_ms = 0;  // By the latest lease reports; 0 if unknown.
  int64_t startup_ms = 0;       // Of a cold executor on one of the slower workers.
  int64_t service_core_ms = 0;
  int64_t active_time_ms = 0;  // The wall time with a busy slot.
  int64_t last_estimate_active_time_ms = 0;
  int64_t next_prediction_age_ms = 0;

 private:
  // Their preemption counts ascend from 0.
  std::vector<PassId> list_passes(uint32_t max_length) const;
  uint64_t count_covered_schedules(uint32_t max_length) const;
  void raise_next_length(uint32_t length);

  const RunVerifier& verifier_;
  ProgramPlan plan_;
  bool has_new_plan_ = false;
  WorkEstimator work_;
  ReversalBackoff deepening_backoff_;
  std::vector<PassId> planned_passes_;
  std::optional<SampleSpec> sample_;
  v1::AssignCommand assignment_;
  std::vector<Prefix> partition_keys_;
  double timed_out_root_ms_ = 0;       // The time after which a batch has cancelled the root, or 0.
  uint64_t initial_stored_count_ = 0;  // When service_core_ms was 0.
};

}  // namespace heddle
