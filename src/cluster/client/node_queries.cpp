// The Client methods that concern nodes.
#include <algorithm>

#include "cluster/client/client.h"
#include "cluster/client/cluster_connection.h"
#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

constexpr int64_t kNodeQueryTimeoutMs = 3'000;
constexpr int64_t kDrainPollIntervalMs = 200;
// A coordinator may learn of a drain late, so only this many consecutive polls show that it ended.
constexpr int kMaxInServicePollCount = 25;

struct NodeQueryState {
  ClusterStatus status;
  std::map<std::string, WorkerStatus> workers_by_name;  // The most recent heartbeat of each.

  void add_response(size_t coordinator_index, const v1::GetNodesResponse& response) {
    status.coordinators[coordinator_index] =
        decode_fields<CoordinatorStatus>(response.coordinator());
    if (StorageMap map = decode_storage_map(response.storage_map());
        map.version > status.storage_map.version) {
      status.storage_map = std::move(map);
    }
    for (const WorkerStatus& worker :
         decode_fields<std::vector<WorkerStatus>>(response.workers())) {
      WorkerStatus& known = workers_by_name.emplace(worker.node_name, worker).first->second;
      if (worker.heartbeat_age_ms < known.heartbeat_age_ms) known = worker;
    }
  }
};

void wait_until_drained(Client& client, const TaskScope& scope, const std::string& worker_name,
                        const Callback<>& on_done, int in_service_poll_count = 0) {
  client.get_cluster_status([=, &client, &scope](Result<ClusterStatus> status) {
    const std::vector<WorkerStatus>& workers = status.get_value().workers;
    const auto worker = std::ranges::find(workers, worker_name, &WorkerStatus::node_name);
    if (worker == workers.end() || worker->health == WorkerHealth::kUnreachable) {
      return on_done(Error(
          ErrorCode::kUnavailable,
          worker_name +
              " will get no more work, but it is unreachable and may hold unacknowledged results"));
    }
    if (worker->health == WorkerHealth::kDrained) return on_done(std::monostate{});
    const int poll_count =
        worker->health == WorkerHealth::kDraining ? 0 : in_service_poll_count + 1;
    if (poll_count == kMaxInServicePollCount) {
      return on_done(Error(ErrorCode::kUnavailable,
                           worker_name + " is in service again, probably by `heddle drain --undo`; "
                                         "repeat the command to drain it"));
    }
    scope.post_task(kDrainPollIntervalMs, [=, &client, &scope] {
      wait_until_drained(client, scope, worker_name, on_done, poll_count);
    });
  });
}

}  // namespace

void Client::get_cluster_status(Callback<ClusterStatus> on_status) {
  const std::vector<std::string>& names = connection_->options.coordinator_names;
  const auto state = std::make_shared<NodeQueryState>();
  const Callback<> on_answer = join_callbacks(
      names.size() + 1, [this, state, on_status,
                         version = connection_->ledger.get_storage_map().version](const Result<>&) {
        for (auto& [name, worker] : state->workers_by_name)
          state->status.workers.push_back(std::move(worker));
        // Numbered names sort numerically.
        std::ranges::stable_sort(state->status.workers, {}, [](const WorkerStatus& worker) {
          return worker.node_name.size();
        });
        LedgerClient& ledger = connection_->ledger;
        ledger.update_storage_map(state->status.storage_map);
        state->status.storage_map = ledger.get_storage_map();
        if (ledger.get_storage_map().version == version) return on_status(std::move(state->status));
        ledger.get_storage_status(
            [state, on_status](Result<std::vector<StorageStatus>> storage_nodes) {
              state->status.storage_nodes = std::move(storage_nodes.get_value());
              on_status(std::move(state->status));
            });
      });

  connection_->ledger.get_storage_status([=](Result<std::vector<StorageStatus>> storage_nodes) {
    state->status.storage_nodes = std::move(storage_nodes.get_value());
    on_answer(std::monostate{});
  });
  const v1::ClusterQuery query;
  for (size_t index = 0; index < names.size(); ++index) {
    state->status.coordinators.push_back({names[index]});
    const auto on_response = [=](Result<v1::GetNodesResponse> response) {
      const Result<> added =
          capture_result([&] { state->add_response(index, response.get_value()); });
      if (!added.is_ok()) state->status.coordinators[index].error = added.get_error().what();
      on_answer(std::monostate{});
    };
    call_method(connection_->transport, names[index], kGetNodesMethod, query, kNodeQueryTimeoutMs,
                connection_->scope.bind_callback(on_response));
  }
}

void Client::drain_worker(const std::string& worker_name, bool is_draining, Callback<> on_done) {
  v1::DrainWorkerRequest request;
  request.set_worker_name(worker_name);
  request.set_is_draining(is_draining);
  v1::CountChangesRequest subject;
  subject.set_worker_name(worker_name);
  const auto on_marked = [=, this](const Result<>& marked) {
    if (!marked.is_ok() || !is_draining) return on_done(marked);
    wait_until_drained(*this, connection_->scope, worker_name, on_done);
  };
  connection_->request_change(subject, kDrainWorkerMethod, request, on_done,
                              make_outcome_handler("command", "cluster status", on_marked));
}

}  // namespace heddle
