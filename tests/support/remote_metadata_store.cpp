#include "support/remote_metadata_store.h"

#include "base/task_scope.h"

namespace heddle {
namespace {

constexpr int64_t kMetadataTimeoutMs = 2'000;
constexpr int64_t kWatchReconnectDelayMs = 500;

class RemoteMetadataStore final : public MetadataStore {
 public:
  RemoteMetadataStore(Simulation& simulation, std::string node_name, SimulatedNode& node,
                      MetadataDatabase& database)
      : simulation_(simulation),
        node_name_(std::move(node_name)),
        database_(database),
        scope_(node) {}

  void get_entry(const std::string& key, Callback<std::optional<MetadataEntry>> on_done) override {
    send_operation(&MetadataDatabase::get_entry, key, std::move(on_done));
  }
  void commit_transaction(MetadataTransaction transaction,
                          Callback<MetadataCommit> on_done) override {
    send_operation(&MetadataDatabase::commit_transaction, transaction, std::move(on_done));
  }
  void grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) override {
    send_operation(&MetadataDatabase::grant_lease, ttl_ms, std::move(on_done));
  }
  void renew_lease(MetadataLeaseId lease_id, Callback<> on_done) override {
    send_operation(&MetadataDatabase::renew_lease, lease_id, std::move(on_done));
  }

  // Updates arrive in order. The first one that a partition drops ends the stream, and a new stream
  // starts with a snapshot.
  void watch_prefix(const std::string& prefix, UpdateHandler on_update) override {
    const auto reconnect = [=, this] {
      scope_.post_task(kWatchReconnectDelayMs, [=, this] { watch_prefix(prefix, on_update); });
    };
    if (!is_connected()) return reconnect();
    const auto updates = std::make_shared<std::deque<MetadataUpdate>>();
    const auto is_closed = std::make_shared<bool>();
    const auto deliver_update = [=] {
      if (!*is_closed) on_update(updates->front());
      updates->pop_front();
    };
    const auto send_update = [=, this](const MetadataUpdate& update) {
      if (*is_closed) return;
      *is_closed = !is_connected();
      if (*is_closed) return reconnect();
      updates->push_back(update);
      scope_.post_task(simulation_.draw_integer(0, simulation_.conditions.max_delay_us / 1000),
                       deliver_update);
    };
    database_.watch_prefix(prefix, scope_.bind_callback(send_update));
  }

 private:
  bool is_connected() const {
    return simulation_.is_link_open(node_name_, kMetadataNodeName) &&
           simulation_.is_link_open(kMetadataNodeName, node_name_);
  }

  template <typename Value>
  void send_operation(auto method, auto argument, Callback<Value> on_done) {
    const auto pending = std::make_shared<Callback<Value>>(std::move(on_done));
    const auto finish = [pending](const Result<Value>& result) {
      if (*pending) std::exchange(*pending, nullptr)(result);
    };
    scope_.post_task(kMetadataTimeoutMs,
                     std::bind_front(finish, Error(ErrorCode::kUnavailable, "metadata: timeout")));
    const Callback<Value> receive =
        scope_.bind_callback([this, finish](const Result<Value>& result) {
          scope_.post_task(0, std::bind_front(finish, result));
        });
    // The request outlives a crash of its sender.
    const auto execute = [=, &simulation = simulation_, &database = database_, name = node_name_] {
      const auto result = capture_result<Value>([&] { return (database.*method)(argument); });
      simulation.transmit_message(kMetadataNodeName, name, std::bind_front(receive, result));
    };
    simulation_.transmit_message(node_name_, kMetadataNodeName, execute);
  }

  Simulation& simulation_;
  const std::string node_name_;
  MetadataDatabase& database_;
  TaskScope scope_;
};

}  // namespace

std::unique_ptr<MetadataStore> make_remote_metadata_store(Simulation& simulation,
                                                          const std::string& node_name,
                                                          SimulatedNode& node,
                                                          MetadataDatabase& database) {
  return std::make_unique<RemoteMetadataStore>(simulation, node_name, node, database);
}

}  // namespace heddle
