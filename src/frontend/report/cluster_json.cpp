#include "frontend/report/cluster_json.h"

#include "base/json.h"
#include "frontend/report/description.h"

namespace heddle {
namespace {

Json build_listed_run_json(const RunInfo& run) {
  return {{"run_id", run.run_id},
          {"label", run.options.label},
          {"owner", run.owner_name.empty() ? Json() : Json(run.owner_name)},
          {"team", run.team_name.empty() ? Json() : Json(run.team_name)},
          {"status", get_status_name(run.get_status())},
          {"limits", describe_run_limits(run)},
          {"is_sample", run.options.sample.has_value()},
          {"program_count", count_programs(run)},
          {"priority", run.options.priority},
          {"submit_unix_time_ms", run.submit_unix_time_ms},
          {"wall_seconds", convert_to_seconds(get_wall_time_ms(run))},
          {"schedule_count", run.is_sealed() ? Json(run.seal.schedule_count) : Json()},
          {"bug_count", run.is_sealed() ? Json(run.seal.bug_count) : Json()}};
}

Json build_etcd_member_json(const EtcdMemberStatus& node) {
  return {{"name", node.node_name},
          {"health", get_health_name(node)},
          {"error", node.error},
          {"alarms", node.alarms}};
}

Json build_storage_node_json(const StorageStatus& node) {
  return {{"name", node.node_name},
          {"health", get_health_name(node)},
          {"error", node.error},
          {"group", node.group_number},
          {"is_serving", node.is_serving},
          {"is_caught_up", node.is_caught_up},
          {"is_full", node.is_full},
          {"used_bytes", node.used_bytes},
          {"available_bytes", node.available_bytes},
          {"object_count", node.object_count}};
}

Json build_coordinator_json(const CoordinatorStatus& node) {
  return {{"name", node.node_name},
          {"health", get_health_name(node)},
          {"error", node.error},
          {"partition_count", node.partition_count},
          {"granted_range_count", node.granted_range_count}};
}

Json build_worker_json(const WorkerStatus& node) {
  return {{"name", node.node_name},
          {"health", get_health_name(node.health)},
          {"error", node.fault},
          {"core_count", node.slot_count},
          {"busy_core_count", node.busy_slot_count},
          {"schedules_per_second", node.schedules_per_second},
          {"spool_bytes", node.spool_bytes},
          {"heartbeat_age_ms", node.heartbeat_age_ms},
          {"uptime_ms", node.uptime_ms}};
}

}  // namespace

std::string format_run_list_json(const std::vector<RunInfo>& runs) {
  const Json json = {{"format_version", kReportFormatVersion},
                     {"runs", build_json_array(runs, build_listed_run_json)}};
  return serialize_json(json, 2);
}

std::string format_cluster_status_json(const ClusterStatus& status) {
  const Json json = {
      {"format_version", kReportFormatVersion},
      {"etcd_members", build_json_array(status.etcd_members, build_etcd_member_json)},
      {"storage_nodes", build_json_array(status.storage_nodes, build_storage_node_json)},
      {"coordinators", build_json_array(status.coordinators, build_coordinator_json)},
      {"workers", build_json_array(status.workers, build_worker_json)}};
  return serialize_json(json, 2);
}

std::string_view get_health_name(const StorageStatus& node) {
  if (!node.group_state) return "unknown";
  if (node.group_state == GroupState::kErased) return "drained";
  if (!node.is_reachable) return "unreachable";
  if (node.group_state != GroupState::kActive && node.is_caught_up && !node.has_disk_fault)
    return "draining";
  if (node.is_full || node.has_disk_fault) return "faulty";
  return node.is_serving && node.is_caught_up ? "healthy" : "recovering";
}

std::string_view get_health_name(const CoordinatorStatus& node) {
  if (!node.is_reachable) return "unreachable";
  return node.is_ready ? "healthy" : "recovering";
}

std::string_view get_health_name(const EtcdMemberStatus& node) {
  constexpr std::array kNames{"healthy", "faulty", "recovering", "unreachable", "unknown"};
  return kNames.at(static_cast<size_t>(node.health));
}

}  // namespace heddle
