// The Transport to a server on this machine. A request to a dead local server fails at once, so a
// request that fails slowly means that the server or this process was paused. It is sent again.
#pragma once

#include <algorithm>

#include "base/task_scope.h"
#include "rpc/transport.h"

namespace heddle {

class LocalTransport final : public Transport {
 public:
  // Each attempt has twice the timeout of the previous one, until that reaches the maximum.
  static constexpr int64_t kMinTimeoutMs = 10'000;
  static constexpr int64_t kMaxTimeoutMs = 640'000;

  // `check_server` runs after a failed request. An Error that it throws becomes the response.
  LocalTransport(
      EventLoop& loop, Transport& transport, EventLoop::Task check_server = [] {})
      : loop_(loop), transport_(transport), check_server_(std::move(check_server)) {}

  void send_request(const std::string& node_name, const std::string& path, std::string request,
                    int64_t timeout_ms, Callback<std::string> on_response) override {
    timeout_ms = std::max(timeout_ms, kMinTimeoutMs);
    const int64_t start_time_ms = loop_.get_monotonic_time_ms();
    auto finish_attempt = [=, this](Result<std::string> response) {
      if (response.is_ok()) return on_response(std::move(response));
      if (const Result<> server = capture_result(check_server_); !server.is_ok()) {
        return on_response(server.get_error());
      }
      if (response.get_error().get_code() != ErrorCode::kUnavailable ||
          loop_.get_monotonic_time_ms() - start_time_ms < kMinTimeoutMs / 2 ||
          timeout_ms >= kMaxTimeoutMs) {
        return on_response(std::move(response));
      }
      send_request(node_name, path, request, 2 * timeout_ms, on_response);
    };
    transport_.send_request(node_name, path, std::move(request), timeout_ms,
                            std::move(finish_attempt));
  }

  void register_handler(const std::string& path, uint32_t allowed_roles, Handler handler) override {
    transport_.register_handler(path, allowed_roles, std::move(handler));
  }

 private:
  EventLoop& loop_;
  Transport& transport_;
  EventLoop::Task check_server_;
};

}  // namespace heddle
