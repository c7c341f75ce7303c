#include "cluster/node/etcd_member.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/file.h"
#include "cluster/node/credentials.h"

namespace heddle {

std::string get_etcd_peer_url(const NodeConfig& node) { return "https://" + node.peer_address; }

std::vector<std::string> make_etcd_command(const ClusterConfig& config, const NodeConfig& node,
                                           const std::string& cluster_token,
                                           const std::vector<std::string>& existing_peer_urls) {
  const bool is_new_cluster = existing_peer_urls.empty();
  std::vector<std::string> members;
  if (is_new_cluster) {
    for (const std::string& name : config.list_node_names(NodeRole::kEtcd)) {
      members.push_back(name + "=" + get_etcd_peer_url(config.get_node(name)));
    }
  }
  // A joining member matches the others by URL, and learns their names from them.
  for (const std::string& url : existing_peer_urls) {
    members.push_back(url == get_etcd_peer_url(node)
                          ? node.name + "=" + url
                          : fmt::format("peer_{}={}", members.size(), url));
  }
  const auto bundled_etcd = get_executable_path().parent_path() / "../libexec/heddle/etcd";
  std::vector<std::string> command = {
      std::filesystem::exists(bundled_etcd) ? bundled_etcd.string() : "etcd", "--name=" + node.name,
      "--data-dir=" + (node.directory / "data").string(),
      "--listen-client-urls=https://" + node.listen_address,
      "--advertise-client-urls=https://" + node.address,
      "--listen-peer-urls=https://" + node.peer_listen_address,
      "--initial-advertise-peer-urls=" + get_etcd_peer_url(node),
      fmt::format("--initial-cluster={}", fmt::join(members, ",")),
      fmt::format("--initial-cluster-state={}", is_new_cluster ? "new" : "existing"),
      "--initial-cluster-token=" + cluster_token,
      // The check refuses to replace a member while any other one is down.
      "--strict-reconfig-check=false",
      // A member's certificate is still verified, but need not name the source address, which
      // differs behind NAT and on hosts with several interfaces.
      "--experimental-peer-skip-client-san-verification", "--enable-grpc-gateway=false",
      // The runs that an earlier release stored can exceed the default of 2 GiB, past which etcd
      // refuses writes and leases.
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
  if (!authority.load_revocation_list().get_serial_numbers()->empty()) {
    open_file(authority.get_revocation_list_path(), O_RDONLY);  // etcd would refuse every peer.
    command.push_back("--client-crl-file=" + authority.get_revocation_list_path());
    command.push_back("--peer-crl-file=" + authority.get_revocation_list_path());
  }
  return command;
}

}  // namespace heddle
