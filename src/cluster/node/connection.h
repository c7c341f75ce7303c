#pragma once

#include "base/system_event_loop.h"
#include "cluster/client/client.h"
#include "cluster/node/cluster_config.h"
#include "cluster/node/embedded_session.h"
#include "rpc/grpc_transport.h"
#include "rpc/local_transport.h"

namespace heddle {

// A Client with its event loop and transport.
class Connection {
 public:
  explicit Connection(const ClusterConfig& config);
  explicit Connection(std::unique_ptr<EmbeddedSession> session);
  ~Connection() {
    if (session_) session_->release_server();
  }

  SystemEventLoop& get_loop() { return loop_; }
  Client& get_client() { return client_; }

  // Calls a method of Client and waits for the value of its callback. Throws its error.
  template <typename Value = std::monostate, typename ClientMethod, typename... Arguments>
  Value call_client(ClientMethod method, Arguments&&... arguments) {
    return await_result<Value>(loop_, [&](Callback<Value> on_done) {
      (client_.*method)(std::forward<Arguments>(arguments)..., std::move(on_done));
    });
  }

  // As Client::get_cluster_status, with every node of the cluster file.
  void query_cluster_status(const Callback<ClusterStatus>& on_status);

  // On one machine, makes the run stop if this process dies. A cluster's run continues.
  void attach_run(const std::string& run_id) const {
    if (session_) session_->attach_run(run_id);
  }

 private:
  std::optional<ClusterConfig> config_;  // Either this or session_ is set.
  std::unique_ptr<EmbeddedSession> session_;
  SystemEventLoop loop_;
  GrpcTransport transport_;
  LocalTransport local_transport_{loop_, transport_, [this] { session_->check_server(); }};
  Client client_;
};

}  // namespace heddle
