// Outgoing gRPC calls with serialized messages.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/event_loop.h"
#include "rpc/grpc_protocol.h"

namespace heddle {

// The address ("host:port" or "unix:path") of each node, by name.
using NodeAddresses = std::map<std::string, std::string>;

// Connects on first use and reconnects within about a second, also after failed name lookups. Calls
// to a node that refuses connections fail at once. Use it on the loop only; destruction drops the
// pending callbacks.
class GrpcClient {
 public:
  using Headers = std::map<std::string, std::string>;

  // Without `identity`, connections are not encrypted, which suits only Unix sockets.
  GrpcClient(EventLoop& loop, NodeAddresses addresses, const std::optional<TlsIdentity>& identity,
             Headers headers);
  ~GrpcClient();

  // Connects to all nodes now, in the background, and probes the connections even while they are
  // idle. Call it before the first request.
  void connect_to_nodes();

  // Reconnects within about 0.2 s, so that a restarted server accepts this client before most of
  // its workers. Call it before the first request.
  void reconnect_early();

  // As in Transport.
  void set_max_reconnect_delay(const std::string& node_name, int delay_ms);

  // As Transport::add_node_address.
  void add_node_address(const std::string& node_name, const std::string& address);

  // As Transport::send_request.
  void send_request(const std::string& node_name, const std::string& path,
                    const std::string& request, int64_t timeout_ms,
                    Callback<std::string> on_response);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace heddle
