#include "support/simulated_cluster.h"

#include <algorithm>

#include "base/hash.h"

namespace heddle {
namespace {

constexpr std::string_view kExecutableContent = "synthetic executable";

std::vector<std::string> make_node_names(const std::string& role, size_t count) {
  std::vector<std::string> names;
  for (size_t index = 0; index < count; ++index)
    names.push_back(role + "-" + std::to_string(index));
  return names;
}

}  // namespace

SimulatedCluster::SimulatedCluster(SimulatedClusterOptions options)
    : simulation(options.seed),
      storage_names(make_node_names("storage", options.storage_count)),
      coordinator_names(make_node_names("coordinator", options.coordinator_count)),
      worker_names(make_node_names("worker", options.worker_count)),
      options_(std::move(options)) {
  write_file_atomically(program_directory_.get_path() / "test", kExecutableContent);
  options_.worker.coordinator_names = options_.coordinator.coordinator_names = coordinator_names;
  options_.worker.storage_node_names = options_.coordinator.storage_node_names = storage_names;
  options_.coordinator.worker_names =
      make_node_names("worker", std::min(options_.worker_count, options_.first_pool_worker_index));
  for (const auto* names : {&storage_names, &coordinator_names, &worker_names}) {
    for (const std::string& name : *names) start_node(name);
  }
  start_node("client");
  while (storage_groups.size() < options_.storage_group_count) add_storage_group();
  simulation.run_for(1'000);
}

void SimulatedCluster::add_storage_group() {
  const size_t first_index = storage_groups.size() * options_.storage_count;
  std::vector<std::string> names = make_node_names("storage", first_index + options_.storage_count);
  names.erase(names.begin(), names.begin() + static_cast<ptrdiff_t>(first_index));
  std::ranges::sort(names);
  for (const std::string& name : storage_groups.emplace_back(names)) start_node(name);
}

uint32_t SimulatedCluster::get_group_number(const std::string& storage_name) const {
  return std::stoul(storage_name.substr(storage_name.find('-') + 1)) / options_.storage_count;
}

void SimulatedCluster::start_node(const std::string& node_name) {
  crash_node(node_name);
  Process& process = processes_[node_name];
  process.node = std::make_unique<SimulatedNode>(simulation, node_name);
  SimulatedNode& node = *process.node;
  if (node_name.starts_with("storage-")) {
    const auto& disk = disks_.emplace(node_name, options_.make_disk(node_name)).first->second;
    StorageGroup group{get_group_number(node_name)};
    const std::vector<std::string>& names = storage_groups.at(group.number);
    process.storage = std::make_unique<StorageNode>(
        node, node, disk, StorageNodeOptions{node_name, names, group.number});
    if (group.number == kFirstGroupNumber) return;
    for (const std::string& name : names) group.addresses[name] = name + ":1";
    process.announcer = std::make_unique<GroupAnnouncer>(
        node, node, coordinator_names, group, node_name,
        std::bind_front(&StorageNode::is_caught_up, process.storage.get()));
  } else if (node_name.starts_with("coordinator-")) {
    process.metadata = options_.make_metadata_store
                           ? options_.make_metadata_store(simulation, node_name, node, database_)
                           : std::make_unique<MemoryMetadataStore>(node, database_);
    options_.coordinator.node_name = node_name;
    process.coordinator =
        std::make_unique<Coordinator>(node, node, *process.metadata, options_.coordinator);
  } else if (node_name.starts_with("worker-")) {
    environments_.emplace(node_name, std::make_shared<SimulatedEnvironment>(simulation, programs_));
    const bool is_in_pool =
        std::stoul(node_name.substr(node_name.find('-') + 1)) >= options_.first_pool_worker_index;
    options_.worker.pool_name = is_in_pool ? "pool" : "";
    options_.worker.node_name =
        is_in_pool ? node_name + "-" + std::to_string(++pool_worker_start_count_) : node_name;
    process.worker =
        std::make_unique<Worker>(node, node, environments_.at(node_name), options_.worker);
  } else {
    process.client =
        std::make_unique<Client>(node, node, ClientOptions{coordinator_names, storage_names});
  }
}

void SimulatedCluster::stop_worker(const std::string& node_name, Callback<> on_stopped) {
  Process& process = processes_.at(node_name);
  if (std::exchange(process.is_stopping, true)) return;
  process.worker->stop_work([=, this](const Result<>& result) {
    simulation.schedule_event(0, [=, this] {
      if (is_running(node_name) && processes_.at(node_name).is_stopping) crash_node(node_name);
      on_stopped(result);
    });
  });
}

Submission SimulatedCluster::make_submission(const std::vector<SimulatedProgram>& programs,
                                             RunOptions options) {
  Submission submission{std::move(options)};
  for (const SimulatedProgram& simulated : programs) {
    Program program;
    program.manifest.executable = {"test", compute_content_hash(kExecutableContent)};
    program.manifest.arguments = {std::to_string(programs_.size())};
    program.paths_by_hash[program.manifest.executable.hash] =
        program_directory_.get_path() / "test";
    if (simulated.description_bytes > 0) {
      program.manifest.uninstrumented_functions = {std::string(simulated.description_bytes, 'x')};
    }
    programs_.push_back(simulated);
    submission.programs.push_back(
        {"program-" + std::to_string(submission.programs.size()), program, simulated.limits});
  }
  return submission;
}

std::string SimulatedCluster::submit_run(const std::vector<SimulatedProgram>& programs,
                                         RunOptions options) {
  return send_submission(make_submission(programs, std::move(options)));
}

std::string SimulatedCluster::send_submission(const Submission& submission) {
  const auto start = std::bind_front(&Client::submit_run, &get_client(), submission);
  return simulation.await_result<std::string>(start).get_value();
}

RunReport SimulatedCluster::wait_for_run(const std::string& run_id) {
  const auto start = std::bind_front(&Client::wait_for_run, &get_client(), run_id, nullptr);
  return simulation.await_result<RunReport>(start).get_value();
}

RunReport SimulatedCluster::get_status(const std::string& run_id) {
  const auto start = std::bind_front(&Client::get_status, &get_client(), run_id);
  return simulation.await_result<RunReport>(start).get_value();
}

ClusterStatus SimulatedCluster::get_cluster_status() {
  const auto start = std::bind_front(&Client::get_cluster_status, &get_client());
  return simulation.await_result<ClusterStatus>(start).get_value();
}

void SimulatedCluster::cancel_run(const std::string& run_id) {
  simulation.await_result(std::bind_front(&Client::cancel_run, &get_client(), run_id)).get_value();
}

void SimulatedCluster::resume_run(const std::string& run_id, const ResumeOptions& options) {
  simulation.await_result(std::bind_front(&Client::resume_run, &get_client(), run_id, options))
      .get_value();
}

void SimulatedCluster::drain_storage_group(uint32_t group_number) {
  simulation
      .await_result(
          std::bind_front(&Client::drain_storage_group, &get_client(), group_number, nullptr))
      .get_value();
}

std::string SimulatedCluster::read_listing(const std::string& run_id, ListingKind kind,
                                           const std::string& program_name) {
  std::string text;
  ListingRequest request{.kind = kind, .program_name = program_name};
  request.write_lines = [&](std::string_view lines) {
    text += lines;
    return true;
  };
  simulation.await_result(std::bind_front(&Client::stream_listing, &get_client(), run_id, request))
      .get_value();
  return text;
}

}  // namespace heddle
