#pragma once

#include "rpc/grpc_client.h"
#include "rpc/handler_table.h"

namespace heddle {

// The Transport between processes. To receive calls, pass get_handlers() to a GrpcServer.
class GrpcTransport final : public Transport {
 public:
  GrpcTransport(EventLoop& loop, NodeAddresses addresses,
                const std::optional<TlsIdentity>& identity)
      : client_(loop, std::move(addresses), identity,
                {{kProtocolVersionHeader, kRpcProtocolVersion}}),
        certificate_(identity ? identity->certificate : "") {}

  void send_request(const std::string& node_name, const std::string& path, std::string request,
                    int64_t timeout_ms, Callback<std::string> on_response) override {
    client_.send_request(node_name, path, request, timeout_ms, std::move(on_response));
  }

  void register_handler(const std::string& path, uint32_t allowed_roles, Handler handler) override {
    handlers_.register_handler(path, allowed_roles, std::move(handler));
  }

  void add_node_address(const std::string& node_name, const std::string& address) override {
    client_.add_node_address(node_name, address);
  }

  void set_max_reconnect_delay(const std::string& node_name, int delay_ms) override {
    client_.set_max_reconnect_delay(node_name, delay_ms);
  }

  Caller get_caller() const override { return handlers_.get_caller(); }
  Caller get_identity() const override {
    return certificate_.empty() ? Caller() : read_caller(certificate_);
  }

  void connect_to_nodes() { client_.connect_to_nodes(); }
  void reconnect_early() { client_.reconnect_early(); }

  const HandlerTable& get_handlers() const { return handlers_; }

 private:
  GrpcClient client_;
  std::string certificate_;
  HandlerTable handlers_;
};

}  // namespace heddle
