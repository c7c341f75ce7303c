#include "cluster/node/etcd_bootstrap.h"

#include <algorithm>

#include "base/task_scope.h"
#include "cluster/node/credentials.h"

namespace heddle {
namespace {

constexpr char kOfferTokenPath[] = "/heddle.v1.EtcdBootstrap/OfferToken";
constexpr int64_t kOfferTimeoutMs = 2'000;
constexpr int64_t kNegotiationIntervalMs = 200;
// A majority waits this many rounds for the other nodes, because a later join takes longer.
constexpr int kMaxMajorityRoundCount = 3;

}  // namespace

std::string make_cluster_token(EventLoop& loop) {
  return std::to_string(loop.generate_random_number());
}

EtcdBootstrap::EtcdBootstrap(SystemEventLoop& loop, const ClusterConfig& config,
                             const NodeConfig& node)
    : loop_(loop),
      node_name_(node.name),
      identity_(get_etcd_authority(config).load_identity(node.name)) {
  for (const std::string& name : config.list_node_names(NodeRole::kEtcd)) {
    if (name != node.name) peer_addresses_[name] = config.get_node(name).peer_address;
  }
  handlers_.register_handler(
      kOfferTokenPath, kEtcdRole, [this](std::string token, const Callback<std::string>& respond) {
        if (!token_.empty()) throw Error(ErrorCode::kUnavailable, "the node already has a token");
        token_ = std::move(token);
        respond(std::string());
      });
  if (!peer_addresses_.empty()) {
    server_.emplace(loop, handlers_, node.peer_listen_address, identity_);
  }
}

void EtcdBootstrap::negotiate_token() {
  const std::vector<std::string> waiting_names = send_token("");
  if (!token_.empty()) return;
  const bool has_majority = 2 * (waiting_names.size() + 1) > peer_addresses_.size() + 1;
  majority_round_count_ = has_majority ? majority_round_count_ + 1 : 0;
  const bool has_lowest_name = std::ranges::all_of(
      waiting_names, [this](const std::string& name) { return node_name_ < name; });
  if (has_lowest_name && (waiting_names.size() == peer_addresses_.size() ||
                          majority_round_count_ >= kMaxMajorityRoundCount)) {
    token_ = make_cluster_token(loop_);
    send_token(token_);
    return;
  }
  await_result(loop_, [this](const Callback<>& on_interval) {
    loop_.post_task(kNegotiationIntervalMs, [on_interval] { on_interval(std::monostate()); });
  });
}

// Each call has new connections, so that no reconnection backoff hides a peer that now waits.
std::vector<std::string> EtcdBootstrap::send_token(const std::string& token) {
  GrpcClient client(loop_, peer_addresses_, identity_,
                    {{kProtocolVersionHeader, kRpcProtocolVersion}});
  std::vector<std::string> waiting_names;
  size_t response_count = 0;
  for (const auto& peer : peer_addresses_) {
    client.send_request(peer.first, kOfferTokenPath, token, kOfferTimeoutMs,
                        [&, name = peer.first](const Result<std::string>& response) {
                          if (response.is_ok()) waiting_names.push_back(name);
                          ++response_count;
                        });
  }
  loop_.run_until([&] { return response_count == peer_addresses_.size(); });
  return waiting_names;
}

}  // namespace heddle
