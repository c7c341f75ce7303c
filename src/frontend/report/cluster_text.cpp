#include "frontend/report/cluster_text.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "base/text.h"
#include "frontend/report/cluster_json.h"
#include "frontend/report/description.h"
#include "frontend/report/text_table.h"

namespace heddle {

std::string format_run_list_text(const std::vector<RunInfo>& runs) {
  TextTable rows = {{"RUN ID", "SUBMITTED", "SUITE", "STATUS", "SCHEDULES", "BUGS", "LIMITS"}};
  for (const RunInfo& run : runs) {
    rows.push_back({run.run_id,
                    fmt::format("{:%F %R}", fmt::localtime(run.submit_unix_time_ms / 1000)),
                    run.options.label, std::string(get_status_name(run.get_status())),
                    run.is_sealed() ? format_count(run.seal.schedule_count) : "-",
                    run.is_sealed() ? format_count(run.seal.bug_count) : "-",
                    run.options.sample ? "random samples" : describe_run_limits(run)});
  }
  if (!std::ranges::all_of(runs, &std::string::empty, &RunInfo::owner_name)) {
    rows[0].insert(rows[0].end(), {"OWNER", "TEAM"});
    for (size_t index = 0; const RunInfo& run : runs) {
      for (const std::string& name : {run.owner_name, run.team_name})
        rows[index + 1].push_back(name.empty() ? "-" : name);
      ++index;
    }
  }
  return format_text_table(rows);
}

std::string format_cluster_status_text(const ClusterStatus& status) {
  TextTable rows = {{"NODE", "HEALTH", "DETAILS"}};
  const auto add_row = [&](const std::string& name, std::string_view health,
                           const std::string& error, const std::string& load) {
    rows.push_back({name, std::string(health), error.empty() ? load : error});
  };
  for (const EtcdMemberStatus& node : status.etcd_members) {
    add_row(node.node_name, get_health_name(node), node.error, "");
  }
  for (const StorageStatus& node : status.storage_nodes) {
    std::string details = node.error;
    if (details.empty() && node.is_reachable) {
      details = fmt::format("{} MiB used, {} MiB available", format_count(node.used_bytes >> 20),
                            format_count(node.available_bytes >> 20));
    }
    if (!status.storage_map.groups.empty()) {
      details =
          fmt::format("group {}{}{}", node.group_number, details.empty() ? "" : ", ", details);
    }
    add_row(node.node_name, get_health_name(node), "", details);
  }
  for (const CoordinatorStatus& node : status.coordinators) {
    add_row(node.node_name, get_health_name(node), node.error,
            node.is_ready ? format_quantity(node.partition_count, "partition")
                          : "waiting for etcd or for the storage nodes");
  }
  for (const WorkerStatus& node : status.workers) {
    add_row(node.node_name, get_health_name(node.health), node.fault,
            fmt::format("{} of {} busy, {}/s", node.busy_slot_count,
                        format_quantity(node.slot_count, "core"),
                        format_quantity(node.schedules_per_second, "schedule")));
  }
  return format_text_table(rows);
}

}  // namespace heddle
