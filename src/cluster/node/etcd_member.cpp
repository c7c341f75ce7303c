#include "cluster/node/etcd_member.h"

#include <fmt/format.h>

#include "base/file.h"
#include "cluster/node/credentials.h"

namespace heddle {

std::vector<std::string> make_etcd_command(const ClusterConfig& config, const NodeConfig& node) {
  std::vector<std::string> members;
  for (const std::string& name : config.list_node_names(NodeRole::kEtcd)) {
    members.push_back(name + "=https://" + config.get_node(name).peer_address);
  }
  const auto bundled_etcd = get_executable_path().parent_path() / "../libexec/heddle/etcd";
  std::vector<std::string> command = {
      std::filesystem::exists(bundled_etcd) ? bundled_etcd.string() : "etcd", "--name=" + node.name,
      "--data-dir=" + (node.directory / "data").string(),
      "--listen-client-urls=https://" + node.listen_address,
      "--advertise-client-urls=https://" + node.address,
      "--listen-peer-urls=https://" + node.peer_listen_address,
      "--initial-advertise-peer-urls=https://" + node.peer_address,
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      // A member's certificate is still verified, but need not name the source address, which
      // differs behind NAT and on hosts with several interfaces.
      "--experimental-peer-skip-client-san-verification", "--enable-grpc-gateway=false",
      // 5,000 retained runs of up to 1 MB exceed the default of 2 GiB, past which etcd refuses
      // writes and leases until an operator disarms its alarm.
      fmt::format("--quota-backend-bytes={}", uint64_t{8} << 30),
      // Without it, a member that returns from a network partition forces an election.
      "--pre-vote", "--auto-compaction-retention=1h", "--grpc-keepalive-min-time=1s",
      "--logger=zap"};
  const CertificateAuthority authority = get_etcd_authority(config);
  for (const std::string prefix : {"--", "--peer-"}) {
    command.push_back(prefix + "client-cert-auth");
    command.push_back(prefix + "trusted-ca-file=" + authority.get_authority_path());
    command.push_back(prefix + "cert-file=" + authority.get_certificate_path(node.name));
    command.push_back(prefix + "key-file=" + authority.get_key_path(node.name));
  }
  return command;
}

}  // namespace heddle
