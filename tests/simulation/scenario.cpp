#include "simulation/scenario.h"

#include <algorithm>

#include "base/hash.h"
#include "base/log_handler.h"
#include "base/task_scope.h"
#include "simulation/fault_injector.h"
#include "simulation/violation.h"
#include "simulation/workload.h"
#include "support/remote_metadata_store.h"

namespace heddle {
namespace {

// After this long without a fault, every request must succeed and every replica must be whole.
constexpr int64_t kRecoveryTimeoutMs = 30'000;

// From this seed on, runs have up to 16 programs, most of them small, and always use batches.
constexpr uint64_t kFirstBatchSeed = 1'000'000;
// From this seed on, storage groups are added and drained, and only every fourth seed has batches.
constexpr uint64_t kFirstGroupSeed = 10'000'000;

bool changes_groups(uint64_t seed) { return seed >= kFirstGroupSeed; }
bool has_many_programs(uint64_t seed) {
  return changes_groups(seed) ? seed % 4 == 0 : seed >= kFirstBatchSeed;
}

// In the second half of each million seeds, all workers but the first belong to a pool.
bool has_pool(uint64_t seed) { return seed % 1'000'000 >= 500'000; }

// Few of the other seeds read from a lagging minority and a node that has lost its disk.
bool targets_catch_up(uint64_t seed) { return seed / 100'000 == 1; }
// Few of them repeat a drain after it was undone, either.
bool targets_drains(uint64_t seed) { return seed / 100'000 == 2; }

SimulatedClusterOptions draw_cluster_options(uint64_t seed) {
  Simulation random(~seed);
  const auto draw = [&](std::initializer_list<uint32_t> values) {
    return std::data(values)[random.draw_integer(0, std::ssize(values) - 1)];
  };
  SimulatedClusterOptions options{
      .seed = seed,
      .storage_count = draw({1, 3, 3, 3, 3, 3, 5, 5}),
      .coordinator_count = draw({1, 2, 2, 3}),
      .worker_count = draw({1, 2, 3, 4, 5}),
      .first_pool_worker_index = has_pool(seed) ? 1 : SIZE_MAX,
      .worker = {.slot_count = draw({1, 1, 2}),
                 .max_chunk_interval_ms = draw({1'000, 8'000}),
                 .max_spool_bytes = draw({2'000, 1 << 30, 1 << 30})},
      .coordinator = {.uses_batches =
                          has_many_programs(seed) ? std::optional(true) : std::nullopt}};
  if (changes_groups(seed)) {
    options.storage_group_count = draw({1, 2, 3, 3});
    options.coordinator.min_spread_record_count = draw({0, 0, 0, 30, 1'000'000});
  }
  if (targets_catch_up(seed)) {
    options.storage_count = std::max<size_t>(options.storage_count, 3);
    options.coordinator_count = std::max<size_t>(options.coordinator_count, 2);
  }
  return options;
}

class Scenario {
 public:
  Scenario(const SimulatedClusterOptions& options, bool prints_log)
      : prints_log_(prints_log),
        has_many_programs_(has_many_programs(options.seed)),
        has_pool_(has_pool(options.seed)),
        changes_groups_(changes_groups(options.seed)),
        outgrows_first_group_(changes_groups_ && options.seed % 5 == 0),
        targets_catch_up_(targets_catch_up(options.seed)),
        targets_drains_(targets_drains(options.seed)),
        ledger_(options.storage_count),
        cluster_(add_test_doubles(options)) {
    set_log_handler(std::bind_front(&Scenario::handle_log_event, this));
  }
  ~Scenario() { set_log_handler(nullptr); }

  std::string run_phases() {
    Simulation& simulation = cluster_.simulation;
    log_info("cluster started", {{"storage_count", cluster_.storage_names.size()},
                                 {"coordinator_count", cluster_.coordinator_names.size()},
                                 {"worker_count", cluster_.worker_names.size()}});
    Workload workload(cluster_, ledger_, has_many_programs_);
    FaultInjector faults(cluster_, changes_groups_);
    if (has_pool_) faults.enable_worker_turnover();
    if (targets_catch_up_) faults.target_catch_up();
    if (targets_drains_) workload.target_drains();
    workload.send_requests(simulation.draw_integer(20'000, 60'000));
    faults.stop_faults();
    if (outgrows_first_group_) outgrow_first_group();
    const std::map<std::string, std::string> spooled_chunks = list_spooled_chunks();
    simulation.run_for(kRecoveryTimeoutMs);
    check_spooled_chunks_are_stored(spooled_chunks, workload.list_retained_run_ids());
    if (changes_groups_) stop_drained_groups();
    workload.finish_runs();
    if (outgrows_first_group_) set_first_group_capacity(UINT32_MAX);
    check_replicas_are_repaired(workload.list_retained_run_ids());
    return fmt::format("{} faults, {} chunks, {} answers, {} s, digest {:016x}",
                       faults.get_fault_count(), ledger_.get_acknowledgement_count(),
                       workload.get_answer_count(), simulation.get_time_ms() / 1000, log_digest_);
  }

 private:
  SimulatedClusterOptions add_test_doubles(SimulatedClusterOptions options) {
    options.make_metadata_store = make_remote_metadata_store;
    options.make_disk = [this](const std::string& node_name) {
      return std::make_shared<RecordingDisk>(node_name, ledger_);
    };
    return options;
  }

  void handle_log_event(std::string_view message, LogFields fields) {
    std::string line = fmt::format("{:>10} us  {}", cluster_.simulation.get_time_us(), message);
    for (const LogField& field : fields) {
      line += fmt::format(" {}={}", field.key, field.value);
      if (message == "chunk acknowledged" && field.key == "chunk") {
        ledger_.record_acknowledgement(field.value);
      }
      // A retry with other ranges could hide this defect of a worker.
      check_promise("whole chunks", field.value.find("omits the record") == std::string::npos, "{}",
                    line);
    }
    log_digest_ = log_digest_ * 31 + std::hash<std::string>()(line);
    if (prints_log_) fmt::print("{}\n", line);
  }

  // Returns the run ID of each intact chunk on a worker's disk, by chunk ID.
  std::map<std::string, std::string> list_spooled_chunks() {
    std::map<std::string, std::string> run_ids;
    for (const std::string& name : cluster_.worker_names) {
      for (const auto& file : cluster_.get_environment(name).spool.files) {
        auto header = capture_result<ChunkHeader>([&] { return read_chunk_header(file.second); });
        if (!header.is_ok()) continue;
        run_ids[compute_content_hash(file.second)] = header.get_value().scope.run_id;
      }
    }
    return run_ids;
  }

  void check_spooled_chunks_are_stored(const std::map<std::string, std::string>& spooled_chunks,
                                       const std::vector<std::string>& run_ids) const {
    for (const auto& [chunk_id, run_id] : spooled_chunks) {
      check_promise("P5", ledger_.is_durable(chunk_id) || std::ranges::count(run_ids, run_id) == 0,
                    "spooled chunk {} is not stored after its worker has reconnected", chunk_id);
    }
  }

  void check_replicas_are_repaired(const std::vector<std::string>& run_ids) {
    std::set<std::string> expected_ids;
    for (const std::string& run_id : run_ids) {
      expected_ids.merge(std::set(ledger_.get_acknowledged_chunk_ids(run_id)));
    }
    cluster_.simulation.run_for(2 * StorageNodeOptions().repair_interval_ms);
    for (uint32_t number = 0; number < cluster_.storage_groups.size(); ++number) {
      if (drained_numbers_.contains(number)) continue;
      std::map<std::string, size_t> copy_counts;
      for (const std::string& name : cluster_.storage_groups[number]) {
        for (const std::string& id : get_recording_disk(cluster_, name).list_synced_chunk_ids()) {
          if (++copy_counts[id] == cluster_.storage_names.size()) expected_ids.erase(id);
        }
      }
    }
    check_promise("P1", expected_ids.empty(),
                  "{} acknowledged chunks are not on all nodes of a group after repair",
                  expected_ids.size());
  }

  void set_first_group_capacity(uint64_t capacity_bytes) {
    for (const std::string& name : cluster_.storage_names)
      cluster_.get_disk(name).set_capacity(capacity_bytes, UINT32_MAX);
  }

  // This is no fault that ends: a cluster with a further group must work while its first is full.
  void outgrow_first_group() {
    set_first_group_capacity(0);
    cluster_.add_storage_group();
  }

  // Nothing may need them afterwards.
  void stop_drained_groups() {
    const StorageMap map = cluster_.get_cluster_status().storage_map;
    check_promise("liveness", map.groups.size() + 1 == cluster_.storage_groups.size(),
                  "a storage group has not joined");
    for (const StorageGroup& group : map.groups) {
      if (group.state == GroupState::kActive) continue;
      check_promise("liveness", group.state == GroupState::kErased,
                    "the drain of group {} has not ended", group.number);
      drained_numbers_.insert(group.number);
      for (const std::string& name : group.list_node_names()) {
        check_promise("deletion", cluster_.get_storage_node(name).get_status().object_count == 0,
                      "the drained node {} has objects", name);
        cluster_.crash_node(name);
      }
    }
  }

  const bool prints_log_;
  const bool has_many_programs_;
  const bool has_pool_;
  const bool changes_groups_;
  const bool outgrows_first_group_;
  const bool targets_catch_up_;
  const bool targets_drains_;
  std::set<uint32_t> drained_numbers_;
  uint64_t log_digest_ = 0;
  LedgerHistory ledger_;
  SimulatedCluster cluster_;
};

}  // namespace

std::string run_scenario(uint64_t seed, bool prints_log) {
  return Scenario(draw_cluster_options(seed), prints_log).run_phases();
}

}  // namespace heddle
