#include "support/remote_metadata_store.h"

#include "base/task_scope.h"

namespace heddle {
namespace {

constexpr int64_t kMetadataTimeoutMs = 2'000;

class RemoteMetadataStore final : public MetadataStore {
 public:
  RemoteMetadataStore(Simulation& simulation, std::string node_name, SimulatedNode& node,
                      MetadataDatabase& database)
      : simulation_(simulation),
        node_name_(std::move(node_name)),
        database_(database),
        scope_(node) {}

  void list_entries(const std::string& prefix, Callback<MetadataEntries> on_done) override {
    send_operation(std::move(on_done), &MetadataDatabase::list_entries, prefix);
  }
  void put_entry(const std::string& key, const MetadataEntry& entry, Callback<> on_done) override {
    send_operation(std::move(on_done), &MetadataDatabase::put_entry, key, entry);
  }
  void grant_lease(int64_t ttl_ms, Callback<MetadataLeaseId> on_done) override {
    send_operation(std::move(on_done), &MetadataDatabase::grant_lease, ttl_ms);
  }
  void renew_lease(MetadataLeaseId lease_id, Callback<> on_done) override {
    send_operation(std::move(on_done), &MetadataDatabase::renew_lease, lease_id);
  }

 private:
  template <typename Value>
  void send_operation(Callback<Value> on_done, auto method, auto... arguments) {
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
      const auto result = capture_result<Value>([&] { return (database.*method)(arguments...); });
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
