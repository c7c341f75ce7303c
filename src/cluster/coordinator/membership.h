// Which coordinator owns what. Each holds one key under a metadata lease, and ownership is a
// function of the live keys. Two coordinators that disagree only repeat work.
//
// The keys are polled. A watch would be cheaper, but etcd 3.4.23 can lose a watch event, and a
// partition would then stay without an owner.
#pragma once

#include <map>

#include "base/task_scope.h"
#include "cluster/coordinator/coordinator.h"
#include "cluster/coordinator/lag_detector.h"

namespace heddle {

// In ascending order. Every value above kStandby implies that the coordinator reaches the storage.
enum class Eligibility : uint8_t {
  kStandby,
  kNoWorker,
  kOnlyDrainedWorkers,
  // Each of its undrained workers is cut off from an owner whose name precedes its own.
  kOnlyPartlyConnectedWorkers,
  kSlow,  // Membership publishes it in place of kEligible; see LagDetector.
  kEligible,
};

class Membership {
 public:
  Membership(EventLoop& loop, MetadataStore& metadata, const CoordinatorOptions& options,
             EventLoop::Task on_change);

  // Whether this coordinator's lease is known to be valid.
  bool is_member() const { return scope_.get_time_ms() < lease_end_time_ms_; }

  // While the metadata store is unreachable, the last known owners remain.
  bool owns_partition(uint64_t partition_number) const;
  const std::vector<std::string>& get_owner_names() const { return owner_names_; }
  // The leader places slots on programs, seals runs and applies retention.
  bool is_leader() const { return owns_partition(0); }

  // Only the members with the highest eligibility own partitions.
  void set_eligibility(Eligibility eligibility);

 private:
  void renew_lease();
  void publish_eligibility();
  void read_members_periodically(int64_t due_time_ms);
  void read_members(const std::function<void(bool has_succeeded)>& on_done);
  void update_owners();

  MetadataStore& metadata_;
  const CoordinatorOptions& options_;
  EventLoop::Task on_change_;

  MetadataLeaseId lease_id_ = 0;
  int64_t lease_end_time_ms_ = 0;
  Eligibility eligibility_ = Eligibility::kStandby;
  bool is_publishing_ = false;
  MetadataEntries entries_;
  std::vector<std::string> owner_names_;
  LagDetector lag_;
  TaskScope scope_;
};

}  // namespace heddle
