// Node health, for `cluster status` and the dashboard.
#pragma once

#include <string>
#include <vector>

#include "storage/ledger/storage_status.h"

namespace heddle {

enum class WorkerHealth : uint8_t {
  kHealthy = 0,
  kFaulty = 1,    // It gets no work until WorkerStatus::fault clears.
  kDraining = 2,  // It gets no work, and still holds ranges or unacknowledged chunks.
  kDrained = 3,   // It can be stopped without losing work.
  kUnreachable = 4,
  kUnknown = 5,  // No coordinator has answered.
};

// Returns "healthy", "faulty", "draining", "drained", "unreachable" or "unknown".
std::string_view get_health_name(WorkerHealth health);

struct WorkerStatus {
  std::string node_name;
  WorkerHealth health = WorkerHealth::kHealthy;
  std::string fault;
  uint32_t slot_count = 0;
  uint32_t busy_slot_count = 0;
  uint64_t schedules_per_second = 0;  // Executed, which precedes being stored.
  uint64_t spool_bytes = 0;
  int64_t heartbeat_age_ms = 0;
  int64_t uptime_ms = 0;  // At the last heartbeat.

  void visit_fields(auto& visit) {
    visit(node_name, health, fault, slot_count, busy_slot_count, schedules_per_second, spool_bytes,
          heartbeat_age_ms, uptime_ms);
  }
};

struct CoordinatorStatus {
  std::string node_name;
  bool is_reachable = false;
  bool is_ready = false;         // It can read the catalog, and holds a metadata lease.
  std::string error;             // Why it is unreachable.
  uint32_t partition_count = 0;  // The partitions of unfinished programs that it owns.
  uint64_t granted_range_count = 0;

  void visit_fields(auto& visit) {
    visit(node_name, is_reachable, is_ready, error, partition_count, granted_range_count);
  }
};

// The values are sent between nodes.
enum class EtcdHealth : uint8_t {
  kHealthy = 0,     // It has a leader and has caught up.
  kFaulty = 1,      // It answers, but an alarm is raised.
  kRecovering = 2,  // It answers with an error.
  kUnreachable = 3,
  kUnknown = 4,  // No coordinator has probed it.
};

struct EtcdMemberStatus {
  std::string node_name;
  EtcdHealth health = EtcdHealth::kUnknown;
  std::string error;
  std::vector<std::string> alarms;  // "NOSPACE" or "CORRUPT". An alarm affects all members.

  void visit_fields(auto& visit) { visit(node_name, health, error, alarms); }
};

struct ClusterStatus {
  std::vector<CoordinatorStatus> coordinators;
  std::vector<StorageStatus> storage_nodes;
  std::vector<WorkerStatus> workers;  // Those that any coordinator still lists.
  std::vector<EtcdMemberStatus> etcd_members;
  StorageMap storage_map;
};

}  // namespace heddle
