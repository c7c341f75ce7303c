// What the parts of Client share: calls that fail over between coordinators, and the ledger.
#pragma once

#include <list>

#include "base/task_scope.h"
#include "cluster/client/client.h"
#include "cluster/run/control_protocol.h"

namespace heddle {

class ClusterConnection {
 public:
  ClusterConnection(EventLoop& loop, Transport& transport, ClientOptions client_options)
      : options(std::move(client_options)),
        transport(transport),
        ledger(loop, transport, {options.storage_node_names, options.timeout_ms}),
        program_copies(loop, kMaxConcurrentProgramCopies),
        scope(loop) {}

  // Retries kUnavailable on the next coordinator until options.timeout_ms has passed.
  template <typename MethodType>
  void call_coordinator(const MethodType& method, typename MethodType::Request request,
                        Callback<typename MethodType::Response> on_response) {
    request.set_protocol_version(kControlProtocolVersion);
    send_attempt(std::make_shared<Call>(
        Call{method.path, request.SerializeAsString(), scope.get_time_ms() + options.timeout_ms,
             chain_callback<std::string>(on_response, [on_response](const std::string& bytes) {
               on_response(parse_message<typename MethodType::Response>(bytes));
             })}));
  }

  // For the methods whose response is empty.
  template <typename MethodType>
  void send_command(const MethodType& method, typename MethodType::Request request,
                    Callback<> on_done) {
    call_coordinator(
        method, std::move(request),
        chain_callback<v1::ControlAcknowledgement>(
            on_done, [on_done](const v1::ControlAcknowledgement&) { on_done(std::monostate{}); }));
  }

  // Yields the run. The result and progress are set only if it is running and they are requested.
  void query_run(const std::string& run_id, int64_t max_wait_ms, bool include_live_result,
                 Callback<RunReport> on_report);

  const ClientOptions options;
  Transport& transport;
  LedgerClient ledger;
  std::list<RunVerifier> verifiers;  // Of the operations in progress.
  OperationQueue program_copies;     // From baselines.
  TaskScope scope;

 private:
  static constexpr size_t kMaxConcurrentProgramCopies = 16;

  struct Call {
    std::string path;
    std::string request;
    int64_t deadline_time_ms;
    Callback<std::string> on_response;
    size_t attempt_count = 0;
    std::map<std::string, std::string> causes_by_coordinator;
  };

  void send_attempt(const std::shared_ptr<Call>& call);

  size_t coordinator_index_ = 0;
};

// Returns a callback that adds to a kUnavailable error that `change` may have been applied.
Callback<> explain_unknown_outcome(const std::string& change, const std::string& run_id,
                                   Callback<> on_done);

}  // namespace heddle
