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

// Connects on first use and reconnects within about a second. Calls to a node that refuses
// connections fail at once. Use it on the loop only; destruction drops the pending callbacks.
class GrpcClient {
 public:
  using Headers = std::map<std::string, std::string>;
  // Returns whether to keep reading.
  using MessageHandler = std::function<bool(const std::string& message)>;

  // Without `identity`, connections are not encrypted, which suits only Unix sockets.
  GrpcClient(EventLoop& loop, NodeAddresses addresses, const std::optional<TlsIdentity>& identity,
             Headers headers);
  ~GrpcClient();

  // Connects to all nodes now, in the background, and probes the connections even while they are
  // idle. Call it before the first request.
  void connect_to_nodes();

  // As Transport::send_request.
  void send_request(const std::string& node_name, const std::string& path,
                    const std::string& request, int64_t timeout_ms,
                    Callback<std::string> on_response);

  // Sends one message on a bidirectional stream and reads responses, with no deadline. Calls
  // `on_end` once, after the stream has failed or `on_message` has returned false.
  void read_stream(const std::string& node_name, const std::string& path,
                   const std::string& request, MessageHandler on_message, EventLoop::Task on_end);

 private:
  struct State;
  struct Stream;
  std::shared_ptr<State> state_;
};

}  // namespace heddle
