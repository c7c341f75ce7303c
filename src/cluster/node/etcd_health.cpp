#include "cluster/node/etcd_health.h"

#include <algorithm>
#include <optional>

#include "base/task_scope.h"
#include "cluster/node/credentials.h"
#include "proto/etcd.pb.h"
#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr char kEtcdStatusPath[] = "/heddle.v1.Coordinator/GetEtcdStatus";
constexpr int64_t kEtcdProbeTimeoutMs = 2'000;
constexpr int64_t kEtcdStatusTimeoutMs = kEtcdProbeTimeoutMs + 1'000;

EtcdMemberStatus describe_member(const std::string& member_name, Result<std::string> response) try {
  EtcdMemberStatus member{member_name, EtcdHealth::kHealthy};
  auto message = parse_message<etcd::AlarmResponse>(response.get_value());
  for (const etcd::AlarmMember& alarm : message.get_value().alarms()) {
    const std::string& name = etcd::AlarmMember::Type_Name(alarm.alarm());
    if (std::ranges::count(member.alarms, name) > 0) continue;
    member.alarms.push_back(name);
    member.error += "alarm " + name + ": ";
  }
  if (member.alarms.empty()) return member;
  member.health = EtcdHealth::kFaulty;
  member.error +=
      "etcd refuses writes; stop all its members, empty their data directories and start them";
  return member;
} catch (const Error& error) {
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
  const auto client = std::make_shared<std::optional<GrpcClient>>(
      std::in_place, loop, addresses, identity, GrpcClient::Headers{{"hasleader", "true"}});
  const Callback<> on_member = join_callbacks(addresses.size(), [=, &loop](const Result<>&) {
    loop.post_task(0, [=] {
      client->reset();
      on_status(*members);
    });
  });
  for (const auto& address : addresses) {
    const size_t index = members->size();
    members->emplace_back();
    // A member answers this request only after it has passed through the replicated log.
    (*client)->send_request(address.first, "/etcdserverpb.Maintenance/Alarm", "",
                            kEtcdProbeTimeoutMs, [=](Result<std::string> response) {
                              (*members)[index] =
                                  describe_member(address.first, std::move(response));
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
