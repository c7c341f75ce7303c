#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "rpc/grpc_protocol.h"
#include "rpc/handler_table.h"

namespace heddle {

// Serves `handlers` on `loop`. With an identity, it accepts only peers whose certificates the same
// authority signed, with the role that they name. Without one, every peer is a client, so the
// address must be a Unix socket in a private directory.
class GrpcServer {
 public:
  // Past this limit on unanswered calls, new calls fail with kUnavailable.
  static constexpr size_t kMaxPendingCallCount = 50'000;
  // A large request or response fails with kUnavailable if the server would hold more bytes of
  // requests, or of responses, with it. Partly transferred ones count.
  static constexpr size_t kDefaultMaxPendingBytes = size_t{512} << 20;

  // Throws kUnavailable if it cannot listen on `listen_address`.
  GrpcServer(EventLoop& loop, const HandlerTable& handlers, const std::string& listen_address,
             const std::optional<TlsIdentity>& identity,
             size_t max_pending_bytes = kDefaultMaxPendingBytes);
  ~GrpcServer();

  // The TCP port, which the system chooses if `listen_address` has port 0.
  int get_port() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace heddle
