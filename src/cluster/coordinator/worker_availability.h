// Which workers can take work, and whether this coordinator reaches enough of them to own
// partitions.
#pragma once

#include "cluster/coordinator/catalog.h"
#include "cluster/coordinator/membership.h"
#include "cluster/coordinator/retry_policy.h"
#include "cluster/coordinator/worker_registry.h"

namespace heddle {

inline bool is_spare_slot(const v1::SlotReport& slot) {
  return slot.is_idle() || !slot.has_program();
}

class WorkerAvailability {
 public:
  WorkerAvailability(const CoordinatorOptions& options, const Catalog& catalog,
                     Membership& membership, WorkerRegistry& workers);

  // Sets the flags of each WorkerState and the values below. Call it before each round.
  void update_workers(int64_t now_ms);
  // Publishes this coordinator's eligibility. Call it after update_workers.
  void update_eligibility(bool reaches_storage, int64_t now_ms);
  // Call it once per periodic round. Absences are counted in rounds, so that a pause or a clock
  // jump of the coordinator does not lengthen them.
  void advance_absences();

  // Both count only the workers that accept work.
  uint32_t get_slot_count() const { return slot_count_; }
  uint32_t get_spare_slot_count() const { return spare_slot_count_; }
  // Valid until the end of the round.
  const RetryCandidates& get_retry_candidates() const { return retry_candidates_; }

 private:
  // Returns the first partition owner to which the link of `worker` fails, or null.
  const std::string* find_unreachable_owner(const WorkerState& worker) const;

  const CoordinatorOptions& options_;
  const Catalog& catalog_;
  Membership& membership_;
  WorkerRegistry& workers_;

  std::map<std::string, int64_t> absent_times_ms_;  // Outside pools; 0 for a live worker.
  int64_t partial_connection_start_ms_ = 0;         // Of Eligibility::kOnlyPartlyConnectedWorkers.
  uint32_t slot_count_ = 0;
  uint32_t spare_slot_count_ = 0;
  RetryCandidates retry_candidates_;
};

}  // namespace heddle
