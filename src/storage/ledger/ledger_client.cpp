#include "storage/ledger/ledger_client.h"

#include "base/log.h"
#include "storage/ledger/chunk_write.h"
#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

constexpr int64_t kStatusTimeoutMs = 2'000;
constexpr uint64_t kChunkCopyRequestBytes = uint64_t{1} << 20;
constexpr size_t kMaxPlacedRunCount = 1'024;

std::vector<v1::CopyChunksRequest> make_copy_requests(const ChunkCopy& copy) {
  std::vector<v1::CopyChunksRequest> requests;
  uint64_t byte_count = 0;
  for (const auto& [id, size_bytes] : copy.chunk_sizes) {
    if (requests.empty() || byte_count >= kChunkCopyRequestBytes ||
        requests.back().chunk_ids_size() == storage_methods::kMaxRequestedObjectCount) {
      v1::CopyChunksRequest& request = requests.emplace_back();
      request.set_source_run_id(copy.source_run_id);
      request.set_target_run_id(copy.target_run_id);
      request.set_target_program_index(copy.target_program_index);
      request.set_skips_absent(!copy.source_groups.empty());
      byte_count = 0;
    }
    requests.back().add_chunk_ids(id);
    byte_count += size_bytes;
  }
  return requests;
}

// A chunk that is not copied is a gap, which costs only time. So one of several groups may fail.
void copy_within_groups(ReplicaGroups& groups, const ChunkCopy& copy,
                        const Callback<GroupNumbers>& on_groups) {
  const auto requests =
      std::make_shared<std::vector<v1::CopyChunksRequest>>(make_copy_requests(copy));
  const bool is_optional = !copy.source_groups.empty();
  const GroupNumbers numbers = groups.get_map().resolve_groups(copy.source_groups);
  const auto used_numbers = std::make_shared<GroupNumbers>();
  const Callback<> on_group = join_callbacks(
      numbers.size(), chain_callback(on_groups, [=](std::monostate) { on_groups(*used_numbers); }));
  for (const uint32_t number : numbers) {
    if (is_optional &&
        (!groups.has_group(number) || has_recent_write_failure(groups.get_replicas(number)))) {
      on_group(std::monostate());
      continue;
    }
    ReplicaSet& replicas = groups.get_replicas(number);
    const auto send_request = [=, &replicas](size_t index, Callback<> on_copied) {
      write_to_quorum(
          replicas,
          std::make_shared<const QuorumRequest>(QuorumRequest{
              storage_methods::kCopyChunks.path, (*requests)[index].SerializeAsString()}),
          [=] { return is_optional; }, std::move(on_copied));
    };
    run_operations(groups.block_uploads, requests->size(), send_request,
                   [=, &replicas](const Result<>& copied) {
                     if (copied.is_ok() && number != kFirstGroupNumber)
                       *used_numbers = merge_group_numbers(*used_numbers, {number});
                     if (copied.is_ok() || !is_optional ||
                         copied.get_error().get_code() != ErrorCode::kUnavailable) {
                       return on_group(copied);
                     }
                     log_warning("cannot reuse the chunks of a storage group",
                                 {{"cause", copied.get_error().what()}});
                     replicas.write_failure_time_ms = replicas.get_time_ms();
                     on_group(std::monostate());
                   });
  }
}

}  // namespace

LedgerClient::LedgerClient(EventLoop& loop, Transport& transport, LedgerClientOptions options)
    : groups_(std::make_unique<ReplicaGroups>(loop, transport, std::move(options))) {}

LedgerClient::~LedgerClient() = default;

EventLoop& LedgerClient::get_loop() const { return groups_->scope.get_loop(); }

void LedgerClient::update_storage_map(const StorageMap& map) { groups_->update_map(map); }

const StorageMap& LedgerClient::get_storage_map() const { return groups_->get_map(); }

// The list of a run only grows, so the placements of two coordinators can be merged.
void LedgerClient::update_placement(const StoragePlacement& placement) {
  groups_->update_map(placement.map);
  if (groups_->groups_by_run.size() > kMaxPlacedRunCount) groups_->groups_by_run.clear();
  for (const auto& [run_id, numbers] : placement.groups_by_run) {
    GroupNumbers& known_numbers = groups_->groups_by_run[run_id];
    known_numbers = merge_group_numbers(known_numbers, numbers);
  }
}

std::vector<std::string> LedgerClient::list_unwritable_runs() const {
  // A write that hangs is refused only at its timeout.
  std::erase_if(groups_->refusal_times_ms, [this](const auto& entry) {
    return groups_->scope.get_time_ms() - entry.second > groups_->options.timeout_ms;
  });
  std::vector<std::string> run_ids;
  for (const auto& [run_id, time_ms] : groups_->refusal_times_ms) run_ids.push_back(run_id);
  return run_ids;
}

std::optional<int64_t> LedgerClient::get_overload_time_ms() const {
  std::optional<int64_t> time_ms;
  for (const uint32_t number : groups_->list_groups(GroupState::kActive)) {
    time_ms = std::max(time_ms, groups_->get_replicas(number).overload_time_ms);
  }
  return time_ms;
}

void LedgerClient::put_chunk(std::string chunk_bytes, Callback<> on_done) {
  put_chunks({std::move(chunk_bytes)}, std::move(on_done));
}

void LedgerClient::put_chunks(std::vector<std::string> chunks, Callback<> on_done) {
  write_chunks(*groups_, std::move(chunks), /*write_back_choice=*/std::nullopt, std::move(on_done));
}

void LedgerClient::get_chunk(const std::string& run_id, const ObjectId& chunk_id,
                             const Callback<std::string>& on_bytes) {
  get_chunks(run_id, {chunk_id},
             chain_callback<std::vector<std::string>>(on_bytes,
                                                      [on_bytes](std::vector<std::string> chunks) {
                                                        on_bytes(std::move(chunks.front()));
                                                      }));
}

void LedgerClient::get_chunks(const std::string& run_id, std::vector<ObjectId> chunk_ids,
                              Callback<std::vector<std::string>> on_chunks, bool is_bulk) {
  const auto on_objects = [on_chunks](std::vector<FetchedObject> objects) {
    std::vector<std::string> chunks;
    chunks.reserve(objects.size());
    for (FetchedObject& object : objects) chunks.push_back(std::move(object.content));
    on_chunks(std::move(chunks));
  };
  fetch_objects(*groups_, run_id, std::move(chunk_ids),
                chain_callback<std::vector<FetchedObject>>(std::move(on_chunks), on_objects),
                is_bulk);
}

void LedgerClient::copy_chunks(const ChunkCopy& copy, const Callback<GroupNumbers>& on_groups) {
  if (std::ranges::all_of(copy.source_groups,
                          std::bind_front(&ReplicaGroups::has_group, groups_.get()))) {
    return copy_within_groups(*groups_, copy, on_groups);
  }
  groups_->refresh_map(chain_callback(
      on_groups, [=, this](std::monostate) { copy_within_groups(*groups_, copy, on_groups); }));
}

void LedgerClient::set_reserve_access(const std::string& run_id, bool may_use_reserve) {
  groups_->reserve_run_ids.erase(run_id);
  if (may_use_reserve) groups_->reserve_run_ids.insert(run_id);
}

void LedgerClient::delete_run(const std::string& run_id, Callback<> on_done) {
  v1::DeleteStoredRunRequest request;
  request.set_run_id(run_id);
  const GroupNumbers numbers = groups_->list_groups(GroupState::kClosed);
  const Callback<> on_group = join_callbacks(numbers.size(), std::move(on_done));
  for (const uint32_t number : numbers) {
    write_to_quorum(groups_->get_replicas(number),
                    {storage_methods::kDeleteRun.path, request.SerializeAsString()}, on_group);
  }
}

void LedgerClient::get_storage_status(Callback<std::vector<StorageStatus>> on_status,
                                      StorageQuery query) {
  v1::StorageStatusRequest request;
  request.set_max_retained_bytes(query.max_retained_bytes);
  request.set_omits_runs(query.omits_runs);
  const auto statuses = std::make_shared<std::vector<StorageStatus>>();
  for (const uint32_t number : groups_->list_groups(GroupState::kRetired)) {
    for (const std::string& name : groups_->get_replicas(number).node_names) {
      statuses->push_back({.node_name = name,
                           .group_number = number,
                           .group_state = get_storage_map().get_state(number)});
    }
  }
  const Callback<> on_node = join_callbacks(
      statuses->size(),
      [statuses, on_status = std::move(on_status)](const Result<>&) { on_status(*statuses); });
  for (StorageStatus& status : *statuses) {
    const auto on_response = [&status, on_node](Result<v1::StorageStatusResponse> response) {
      if (response.is_ok()) {
        storage_methods::copy_status(response.get_value(), status);
      } else {
        status.error = response.get_error().what();
      }
      on_node(std::monostate());
    };
    call_method(groups_->transport, status.node_name, storage_methods::kGetStatus, request,
                kStatusTimeoutMs, groups_->scope.bind_callback(on_response));
  }
}

}  // namespace heddle
