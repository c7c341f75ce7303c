#include "rpc/in_process_transport.h"

#include <memory>

namespace heddle {

void InProcessTransport::send_request(const std::string& node_name, const std::string& path,
                                      std::string request, int64_t timeout_ms,
                                      Callback<std::string> on_response) {
  const auto pending = std::make_shared<Callback<std::string>>(std::move(on_response));
  const auto finish_call = [pending](Result<std::string> result) {
    if (*pending) std::exchange(*pending, nullptr)(std::move(result));
  };
  loop_.post_task(timeout_ms, [finish_call, node_name, path] {
    finish_call(Error(ErrorCode::kUnavailable, node_name + ": " + path + " timed out"));
  });
  // The response is posted so that the caller's code never runs inside the handler.
  const auto respond = [this, finish_call](Result<std::string> result) {
    loop_.post_task(
        0, [finish_call, result = std::move(result)]() mutable { finish_call(std::move(result)); });
  };
  loop_.post_task(0, [this, path, request = std::move(request), respond]() mutable {
    constexpr uint32_t kEveryRole = ~0U;
    handlers_.dispatch_request(path, kEveryRole, std::move(request), respond);
  });
}

void InProcessTransport::register_handler(const std::string& path, uint32_t allowed_roles,
                                          Handler handler) {
  handlers_.register_handler(path, allowed_roles, std::move(handler));
}

}  // namespace heddle
