// etcd derives the member IDs and the ID of a new cluster from --initial-cluster-token. If a token
// were used twice, a member that has lost its votes and its log would be accepted by members of the
// previous cluster. So the nodes without data agree on a new random token before they start etcd.
#pragma once

#include "base/system_event_loop.h"
#include "cluster/node/cluster_config.h"
#include "rpc/grpc_server.h"

namespace heddle {

// Returns a token that no other cluster has.
std::string make_cluster_token(EventLoop& loop);

// While it exists, the node waits for a token on its peer address, so its etcd must not run.
class EtcdBootstrap {
 public:
  EtcdBootstrap(SystemEventLoop& loop, const ClusterConfig& config, const NodeConfig& node);

  // Empty until the node has drawn or received a token. It never changes afterwards.
  const std::string& get_token() const { return token_; }

  // If a majority waits and this node has the lowest name among them, it draws a token and sends
  // it to each of them once. Otherwise it runs the loop for a short interval. Call it repeatedly.
  void negotiate_token();

 private:
  // Returns the names of the peers that were waiting. An empty `token` only asks for them.
  std::vector<std::string> send_token(const std::string& token);

  SystemEventLoop& loop_;
  const std::string node_name_;
  const TlsIdentity identity_;
  NodeAddresses peer_addresses_;
  std::string token_;
  int majority_round_count_ = 0;  // The consecutive calls that found a waiting majority.
  HandlerTable handlers_;
  std::optional<GrpcServer> server_;
};

}  // namespace heddle
