// What the parts of Client share: calls that fail over between coordinators, and the ledger.
#pragma once

#include <list>

#include "base/task_scope.h"
#include "cluster/client/client.h"
#include "cluster/run/control_protocol.h"
#include "cluster/run/program_list.h"
#include "cluster/run/storage_discovery.h"

namespace heddle {

// Returns a callback that passes a stored outcome to `on_done`. To any other error it adds that
// `change` may still take effect, and that `heddle status_arguments` shows whether it did.
Callback<v1::ChangeOutcome> make_outcome_handler(const std::string& change,
                                                 const std::string& status_arguments,
                                                 Callback<> on_done);

class ClusterConnection {
 public:
  ClusterConnection(EventLoop& loop, Transport& transport, ClientOptions client_options)
      : options(std::move(client_options)),
        transport(transport),
        ledger(loop, transport,
               {options.storage_node_names, options.timeout_ms,
                make_storage_map_reader(transport, options.coordinator_names)}),
        program_copies(loop, kMaxConcurrentProgramCopies),
        scope(loop) {}

  // Retries kUnavailable on the next coordinator until options.timeout_ms has passed. The
  // coordinator may hold the request for `max_wait_ms`.
  template <typename MethodType>
  void call_coordinator(const MethodType& method, const typename MethodType::Request& request,
                        Callback<typename MethodType::Response> on_response,
                        int64_t max_wait_ms = 0) {
    const auto call = std::make_shared<Call>(Call{
        method.path, request.SerializeAsString(), scope.get_time_ms() + options.timeout_ms,
        chain_callback<std::string>(on_response, [this, on_response](const std::string& bytes) {
          last_contact_time_ms = scope.get_time_ms();
          on_response(parse_message<typename MethodType::Response>(bytes));
        })});
    send_attempt(call);
    for (size_t offset = 1; offset < options.coordinator_names.size(); ++offset) {
      schedule_hedged_attempt(call, offset, max_wait_ms);
    }
  }

  // Sends `request` with a new ChangeId, for the existing run or worker that `subject` names.
  // `on_unsent` receives the error if no attempt was sent.
  template <typename MethodType>
  void request_change(const v1::CountChangesRequest& subject, const MethodType& method,
                      typename MethodType::Request request, const Callback<>& on_unsent,
                      const Callback<v1::ChangeOutcome>& on_outcome) {
    const auto on_count = [=, this](const v1::CountChangesResponse& response) mutable {
      *request.mutable_change_id() = make_change_id(response.change_count());
      call_coordinator(method, std::move(request), on_outcome);
    };
    call_coordinator(kCountChangesMethod, subject,
                     chain_callback<v1::CountChangesResponse>(on_unsent, on_count));
  }

  v1::ChangeId make_change_id(uint64_t earlier_change_count) const;

  // Yields the run as the catalog holds it, possibly without its programs.
  void query_run_record(const std::string& run_id, Callback<RunInfo> on_run);
  // Yields the run. The result and progress are set only if it is running and they are requested.
  void query_run(const std::string& run_id, int64_t max_wait_ms, bool include_live_result,
                 Callback<RunReport> on_report);

  const ClientOptions options;
  Transport& transport;
  LedgerClient ledger;
  ProgramListLoader program_lists{ledger};
  std::optional<int64_t> last_contact_time_ms;  // Of the last answer of a coordinator.
  std::list<RunVerifier> verifiers;             // Of the operations in progress.
  OperationQueue program_copies;                // From baselines.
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
    bool is_finished = false;
  };

  // Returns the run, and gives the storage map to the ledger.
  Result<RunInfo> accept_run_response(Result<v1::GetRunResponse>& response);
  void send_attempt(const std::shared_ptr<Call>& call);
  // Also asks the coordinator `offset` after the current one if those before it are slow, as paused
  // or lost hosts are.
  void schedule_hedged_attempt(const std::weak_ptr<Call>& weak_call, size_t offset,
                               int64_t max_wait_ms);

  size_t coordinator_index_ = 0;
};

}  // namespace heddle
