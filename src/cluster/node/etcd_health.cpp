#include "cluster/node/etcd_health.h"

#include <algorithm>
#include <list>

#include "base/task_scope.h"
#include "cluster/node/credentials.h"
#include "search/schedule/binary_codec.h"
#include "storage/metadata/etcd_metadata_store.h"

namespace heddle {
namespace {

constexpr char kEtcdStatusPath[] = "/heddle.v1.Coordinator/GetEtcdStatus";
// Longer than the coordinator's own timeout for a read from etcd.
constexpr int64_t kEtcdStatusTimeoutMs = 3'000;

EtcdMemberStatus describe_failed_read(const std::string& member_name, const Error& error) {
  const bool is_from_etcd = std::string_view(error.what()).find("etcdserver:") != std::string::npos;
  return {member_name, is_from_etcd ? EtcdHealth::kRecovering : EtcdHealth::kUnreachable,
          error.what()};
}

void keep_best_health(const EtcdStatus& reported, EtcdStatus& members) {
  for (const EtcdMemberStatus& report : reported) {
    const auto member = std::ranges::find(members, report.node_name, &EtcdMemberStatus::node_name);
    if (member != members.end() && report.health < member->health) *member = report;
  }
}

}  // namespace

// Each probe has new connections, so that no reconnection backoff hides a restarted member.
void probe_etcd_members(EventLoop& loop, const ClusterConfig& config,
                        const std::string& holder_name, Callback<EtcdStatus> on_status) {
  const TlsIdentity identity = get_etcd_authority(config).load_identity(holder_name);
  const NodeAddresses addresses = config.get_addresses({NodeRole::kEtcd});
  const auto members = std::make_shared<EtcdStatus>();
  const auto stores = std::make_shared<std::list<EtcdMetadataStore>>();
  const Callback<> on_member = join_callbacks(addresses.size(), [=, &loop](const Result<>&) {
    loop.post_task(0, [=] {
      stores->clear();
      on_status(*members);
    });
  });
  for (const auto& address : addresses) {
    const size_t index = members->size();
    members->push_back({address.first, EtcdHealth::kHealthy});
    stores->emplace_back(loop, NodeAddresses{address}, identity)
        .get_entry("health", [=](const auto& entry) {
          EtcdMemberStatus& member = (*members)[index];
          if (!entry.is_ok()) member = describe_failed_read(member.node_name, entry.get_error());
          on_member(std::monostate());
        });
  }
}

void serve_etcd_status(EventLoop& loop, Transport& transport, const ClusterConfig& config,
                       const std::string& node_name) {
  // Requests that arrive during a probe share its result.
  const auto responders = std::make_shared<std::vector<Callback<std::string>>>();
  const Callback<EtcdStatus> send_responses = [responders](Result<EtcdStatus> members) {
    for (const auto& respond : std::exchange(*responders, {})) {
      respond(encode_fields(members.get_value()));
    }
  };
  transport.register_handler(
      kEtcdStatusPath, kClientRole,
      [=, &loop, &config](const std::string& /*request*/, const Callback<std::string>& respond) {
        if (responders->empty()) probe_etcd_members(loop, config, node_name, send_responses);
        responders->push_back(respond);
      });
}

void request_etcd_status(Transport& transport, const ClusterConfig& config,
                         Callback<EtcdStatus> on_status) {
  const auto members = std::make_shared<EtcdStatus>();
  for (const std::string& name : config.list_node_names(NodeRole::kEtcd)) {
    members->push_back({name, EtcdHealth::kUnknown, "no coordinator answered"});
  }
  const std::vector<std::string> names = config.list_node_names(NodeRole::kCoordinator);
  const Callback<> on_coordinator =
      join_callbacks(names.size(), [=](const Result<>&) { on_status(*members); });
  const auto on_response = [=](Result<std::string> bytes) {
    on_coordinator(capture_result(
        [&] { keep_best_health(decode_fields<EtcdStatus>(bytes.get_value()), *members); }));
  };
  for (const std::string& name : names) {
    transport.send_request(name, kEtcdStatusPath, "", kEtcdStatusTimeoutMs, on_response);
  }
}

}  // namespace heddle
