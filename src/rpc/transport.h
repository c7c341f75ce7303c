// The network as protocol logic sees it: unary calls between named nodes. A request may be lost,
// delayed, duplicated or reordered. Handlers and callbacks run on the node's EventLoop.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <utility>

#include "base/error.h"
#include "rpc/caller.h"

namespace heddle {

enum Role : uint32_t {
  kClientRole = 1,
  kWorkerRole = 2,
  kCoordinatorRole = 4,
  kStorageRole = 8,
  kEtcdRole = 16
};

// An RPC with Protobuf request and response types.
template <typename RequestType, typename ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;
  const char* path;        // The gRPC path, such as "/heddle.v1.Storage/PutChunk".
  uint32_t allowed_roles;  // The Role bits that may call it.
};

class Transport {
 public:
  using Handler = std::function<void(std::string request, Callback<std::string> respond)>;

  virtual ~Transport() = default;

  // Calls `on_response` exactly once and never before returning; with kUnavailable on a timeout.
  virtual void send_request(const std::string& node_name, const std::string& path,
                            std::string request, int64_t timeout_ms,
                            Callback<std::string> on_response) = 0;

  // An Error that `handler` throws becomes the response.
  virtual void register_handler(const std::string& path, uint32_t allowed_roles,
                                Handler handler) = 0;

  // Names the address of a node that has joined since the start. A configured address stays.
  virtual void add_node_address(const std::string& /*node_name*/, const std::string& /*address*/) {}
  // After a long outage of the node, this client may reconnect up to `delay_ms` later, and not 1 s.
  // Call it before the first request to the node.
  virtual void set_max_reconnect_delay(const std::string& /*node_name*/, int /*delay_ms*/) {}
  // Call it only from a handler, before that returns, and only for a method of the client role.
  virtual Caller get_caller() const { return {}; }
  // What get_caller returns on a node for the requests of this client.
  virtual Caller get_identity() const { return {}; }
};

template <typename Message>
Result<Message> parse_message(const std::string& bytes) {
  Message message;
  if (message.ParseFromString(bytes)) return message;
  return Error(ErrorCode::kCorruptData, "cannot parse a message of type " + message.GetTypeName());
}

template <typename MethodType>
void call_method(Transport& transport, const std::string& node_name, const MethodType& method,
                 const typename MethodType::Request& request, int64_t timeout_ms,
                 Callback<typename MethodType::Response> on_response) {
  transport.send_request(
      node_name, method.path, request.SerializeAsString(), timeout_ms,
      [on_response = std::move(on_response)](Result<std::string> bytes) {
        if (!bytes.is_ok()) return on_response(bytes.get_error());
        on_response(parse_message<typename MethodType::Response>(bytes.get_value()));
      });
}

template <typename MethodType>
void serve_method(
    Transport& transport, const MethodType& method,
    std::function<void(typename MethodType::Request, Callback<typename MethodType::Response>)>
        handler) {
  transport.register_handler(
      method.path, method.allowed_roles,
      [handler = std::move(handler)](const std::string& bytes, Callback<std::string> respond) {
        handler(std::move(parse_message<typename MethodType::Request>(bytes).get_value()),
                [respond = std::move(respond)](Result<typename MethodType::Response> response) {
                  if (!response.is_ok()) return respond(response.get_error());
                  respond(response.get_value().SerializeAsString());
                });
      });
}

}  // namespace heddle
