// Synthetic load: production workers, each with its own TLS connections, whose executors compute
// the records of a model program instead of running one. A submitted program's two arguments are
// the model's thread count and operation count. synthetic_load.py drives it.
//
// It prints one line per write of chunks that a majority acknowledged: the Unix time in
// milliseconds, the record count, and the milliseconds since the chunk was first sent.
#include <fmt/core.h>

#include <algorithm>
#include <list>
#include <thread>

#include "base/system_event_loop.h"
#include "cluster/node/credentials.h"
#include "cluster/worker/system_environment.h"
#include "cluster/worker/worker.h"
#include "rpc/grpc_transport.h"
#include "search/chunk/chunk.h"
#include "storage/ledger/epoch.h"
#include "storage/ledger/storage_methods.h"
#include "support/synthetic_executor.h"

namespace heddle {
namespace {

// Artifacts are downloaded and verified as usual, then dropped.
class DiscardingStore final : public FileStore {
 public:
  std::map<std::string, uint64_t> list_file_sizes() override { return {}; }
  std::string read_file(const std::string&) override { return {}; }
  void write_file(const std::string&, std::string_view) override {}
  void remove_file(const std::string&) override {}
  uint64_t get_available_bytes() override { return 0; }
};

class SyntheticEnvironment final : public WorkerEnvironment {
 public:
  SyntheticEnvironment(const std::filesystem::path& data_directory, int64_t schedule_time_us)
      : system_(make_system_environment(data_directory)), schedule_time_us_(schedule_time_us) {}

  FileStore& get_spool_store() override { return system_->get_spool_store(); }
  FileStore& get_artifact_store() override { return artifacts_; }
  uint64_t get_available_memory_bytes() override { return UINT64_MAX; }
  uint64_t get_thread_cpu_time_us() override { return system_->get_thread_cpu_time_us(); }
  int64_t get_monotonic_time_us() override { return system_->get_monotonic_time_us(); }

  std::unique_ptr<Executor> create_executor(const Manifest& manifest, bool) override {
    const SyntheticProgram program{
        .thread_count = static_cast<uint32_t>(std::stoul(manifest.arguments.at(0))),
        .operation_count = static_cast<uint32_t>(std::stoul(manifest.arguments.at(1))),
        .bug_period = 1'000'000};
    return std::make_unique<SyntheticExecutor>(program, [this](const Prefix&) { pace_schedule(); });
  }

 private:
  // Sleeps rarely, because a wakeup costs more CPU time than a record. An idle period earns at most
  // one sleep of credit.
  void pace_schedule() {
    constexpr int64_t kMinSleepUs = 50'000;
    const int64_t now_us = get_monotonic_time_us();
    due_time_us_ = std::max(due_time_us_, now_us - kMinSleepUs) + schedule_time_us_;
    if (due_time_us_ - now_us < kMinSleepUs) return;
    std::this_thread::sleep_for(std::chrono::microseconds(due_time_us_ - now_us));
  }

  const std::shared_ptr<WorkerEnvironment> system_;
  const int64_t schedule_time_us_;
  int64_t due_time_us_ = 0;
  DiscardingStore artifacts_;
};

// A worker's transport that prints the acknowledged chunks.
class MeasuringTransport final : public Transport {
 public:
  MeasuringTransport(EventLoop& loop, const ClusterConfig& config, const TlsIdentity& identity)
      : loop_(loop),
        transport_(loop, config.get_addresses({NodeRole::kStorage, NodeRole::kCoordinator}),
                   identity),
        config_(config) {}

  void send_request(const std::string& node_name, const std::string& path, std::string request,
                    int64_t timeout_ms, Callback<std::string> on_response) override {
    if (path == storage_methods::kPutChunk.path) {
      on_response = [this, node_name, id = record_send(request),
                     on_response](Result<std::string> response) {
        if (response.is_ok()) record_acknowledgement(id, node_name, response.get_value());
        on_response(std::move(response));
      };
    }
    transport_.send_request(node_name, path, std::move(request), timeout_ms,
                            std::move(on_response));
  }

  void register_handler(const std::string& path, uint32_t allowed_roles, Handler handler) override {
    transport_.register_handler(path, allowed_roles, std::move(handler));
  }

  void add_node_address(const std::string& node_name, const std::string& address) override {
    transport_.add_node_address(node_name, address);
  }

  void set_max_reconnect_delay(const std::string& node_name, int delay_ms) override {
    transport_.set_max_reconnect_delay(node_name, delay_ms);
  }

 private:
  struct PendingChunk {
    int64_t send_time_ms;
    uint32_t record_count;
    std::map<uint32_t, std::pair<std::vector<Epoch>, NodeMask>> acknowledgements_by_group;
  };

  std::string record_send(const std::string& request) {
    const auto write = parse_message<v1::PutObjectRequest>(request).get_value();
    const v1::StorageObject& chunk = write.object();
    uint32_t record_count = read_chunk_header(chunk.content()).record_count;
    for (const v1::StorageObject& further : write.further_chunks()) {
      record_count += read_chunk_header(further.content()).record_count;
    }
    pending_chunks_.try_emplace(chunk.id(),
                                PendingChunk{loop_.get_monotonic_time_ms(), record_count});
    return chunk.id();
  }

  void record_acknowledgement(const std::string& id, const std::string& node_name,
                              const std::string& response_bytes) {
    const auto entry = pending_chunks_.find(id);
    if (entry == pending_chunks_.end()) return;
    PendingChunk& chunk = entry->second;
    const auto response = parse_message<v1::PutObjectResponse>(response_bytes).get_value();
    const StorageGroup group = config_.get_storage_group(config_.get_node(node_name).group_number);
    const size_t node = std::distance(group.addresses.begin(), group.addresses.find(node_name));
    auto& [epochs, acknowledged_nodes] = chunk.acknowledgements_by_group[group.number];
    epochs.resize(group.addresses.size());
    epochs[node].assign(response.epoch().begin(), response.epoch().end());
    acknowledged_nodes |= 1U << node;
    if (!contains_quorum(epochs, acknowledged_nodes)) return;
    fmt::print("{} {} {}\n", loop_.get_unix_time_ms(), chunk.record_count,
               loop_.get_monotonic_time_ms() - chunk.send_time_ms);
    std::fflush(stdout);
    pending_chunks_.erase(entry);
  }

  EventLoop& loop_;
  GrpcTransport transport_;
  const ClusterConfig& config_;
  std::map<std::string, PendingChunk> pending_chunks_;
};

// Runs until the process is killed.
void run_workers(const ClusterConfig& config, const std::string& name, int worker_count,
                 int64_t schedule_time_us, int64_t chunk_interval_ms) {
  const CertificateAuthority authority = get_cluster_authority(config);
  authority.issue_certificate(name, get_node_role_name(NodeRole::kWorker), {});
  const TlsIdentity identity = authority.load_identity(name);
  SystemEventLoop loop;
  std::list<MeasuringTransport> transports;
  std::list<Worker> workers;
  for (int index = 0; index < worker_count; ++index) {
    WorkerOptions options{fmt::format("{}-{}", name, index),
                          config.list_node_names(NodeRole::kCoordinator),
                          config.list_first_group_names()};
    if (chunk_interval_ms > 0) {
      options.min_chunk_interval_ms = options.max_chunk_interval_ms = chunk_interval_ms;
    }
    const auto environment = std::make_shared<SyntheticEnvironment>(
        config.path.parent_path() / name / std::to_string(index), schedule_time_us);
    workers.emplace_back(loop, transports.emplace_back(loop, config, identity), environment,
                         options);
  }
  loop.run_until([] { return false; });
}

}  // namespace
}  // namespace heddle

int main(int argument_count, char** arguments) try {
  if (argument_count != 6) {
    throw std::invalid_argument(
        "expected CLUSTER_FILE NAME WORKER_COUNT SCHEDULE_TIME_US CHUNK_INTERVAL_MS");
  }
  heddle::run_workers(heddle::load_cluster_config(arguments[1]), arguments[2],
                      std::stoi(arguments[3]), std::stoll(arguments[4]), std::stoll(arguments[5]));
} catch (const std::exception& error) {
  fmt::print(stderr, "load_generator: {}\n", error.what());
  return 2;
}
