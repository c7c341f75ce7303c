#pragma once

#include "base/event_loop.h"
#include "rpc/handler_table.h"

namespace heddle {

// Connects nodes that share one EventLoop. At most one of them serves each method, so requests are
// routed by path and node names are ignored.
class InProcessTransport final : public Transport {
 public:
  explicit InProcessTransport(EventLoop& loop) : loop_(loop) {}

  void send_request(const std::string& node_name, const std::string& path, std::string request,
                    int64_t timeout_ms, Callback<std::string> on_response) override;
  void register_handler(const std::string& path, uint32_t allowed_roles, Handler handler) override;

  const HandlerTable& get_handlers() const { return handlers_; }

 private:
  EventLoop& loop_;
  HandlerTable handlers_;
};

}  // namespace heddle
