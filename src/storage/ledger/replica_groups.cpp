#include "storage/ledger/replica_groups.h"

#include <fmt/core.h>

#include "storage/ledger/storage_methods.h"

namespace heddle {
namespace {

constexpr size_t kMaxConcurrentUploads = 16;
// With 1,000 workers on 3 nodes, each node then buffers at most 667 blocks.
constexpr size_t kMaxConcurrentDownloads = 2;
constexpr int kLateReconnectDelayMs = 3'000;
constexpr int64_t kMapRequestIntervalMs = 1'000;
constexpr int64_t kWriteFailureMemoryMs = 10'000;
// A worker rarely has two writes in flight, so only their duration shows that a group is busy.
constexpr int64_t kSlowWriteMs = 250;
// Even a full group gets this share of the emptiest one's writes, which show when it has space
// again.
constexpr uint64_t kMaxWeightRatio = 32;
// Up to this size, sending the content costs less than asking whether the node has it.
constexpr size_t kMaxUnconditionalUploadBytes = size_t{32} << 10;
// A submission must be refused within 15 s without a majority, loading of its programs included.
constexpr int64_t kUploadErrorTimeoutMs = 6'000;

// Returns the active groups of a run that lists `numbers`.
GroupNumbers list_active_groups(const ReplicaGroups& groups, const GroupNumbers& numbers) {
  GroupNumbers active_numbers;
  std::ranges::set_intersection(groups.get_map().resolve_groups(numbers),
                                groups.list_groups(GroupState::kActive),
                                std::back_inserter(active_numbers));
  return active_numbers;
}

bool has_recent_slow_write(const ReplicaSet& replicas) {
  return replicas.slow_write_time_ms &&
         replicas.get_time_ms() - *replicas.slow_write_time_ms < kWriteFailureMemoryMs;
}

// The space of the group's fullest node. Before any answer, it is 0.
uint64_t get_available_bytes(const ReplicaSet& replicas) {
  uint64_t min_bytes = replicas.available_bytes.empty() ? 0 : UINT64_MAX;
  for (const auto& [node, bytes] : replicas.available_bytes) min_bytes = std::min(min_bytes, bytes);
  return min_bytes;
}

// The chance of a group is proportional to its free space, so that all fill up at the same time.
ReplicaSet& draw_group(const std::vector<ReplicaSet*>& groups, uint64_t random_number) {
  uint64_t max_bytes = 0;
  for (const ReplicaSet* group : groups)
    max_bytes = std::max(max_bytes, get_available_bytes(*group));
  std::vector<uint64_t> end_weights;
  for (uint64_t weight = 0; const ReplicaSet* group : groups) {
    const uint64_t bytes = group->available_bytes.empty() ? max_bytes : get_available_bytes(*group);
    end_weights.push_back(weight += 1 + std::max(bytes, max_bytes / kMaxWeightRatio));
  }
  const auto drawn = std::ranges::upper_bound(end_weights, random_number % end_weights.back());
  return *groups[drawn - end_weights.begin()];
}

class GroupWrite : public std::enable_shared_from_this<GroupWrite> {
 public:
  GroupWrite(ReplicaGroups& groups, GroupChoice choice, QuorumRequest request, Callback<> on_done)
      : groups_(groups),
        choice_(std::move(choice)),
        request_(std::make_shared<const QuorumRequest>(std::move(request))),
        on_done_(std::move(on_done)) {}

  void start_attempt() {
    ReplicaSet& replicas = choose_group();
    tried_numbers_.insert(replicas.group_number);
    ++replicas.running_write_count;
    start_time_ms_ = replicas.get_time_ms();
    const auto self = shared_from_this();
    write_to_quorum(replicas, request_, std::bind_front(&GroupWrite::has_alternative, self),
                    std::bind_front(&GroupWrite::finish_attempt, self, std::ref(replicas)));
  }

 private:
  std::vector<ReplicaSet*> list_candidates() const {
    std::vector<ReplicaSet*> candidates;
    for (const uint32_t number : choice_.list_groups()) {
      if (!tried_numbers_.contains(number)) candidates.push_back(&groups_.get_replicas(number));
    }
    return candidates;
  }

  // A group that hangs accumulates running writes, so it is rarely chosen.
  ReplicaSet& choose_group() const {
    const auto get_load = [this](const ReplicaSet* replicas) {
      const size_t load =
          replicas->running_write_count + (has_recent_slow_write(*replicas) ? 1 : 0);
      return std::pair(has_recent_write_failure(*replicas), choice_.prefers_least_busy ? load : 0);
    };
    std::vector<ReplicaSet*> candidates = list_candidates();
    const auto min_load = get_load(*std::ranges::min_element(candidates, {}, get_load));
    std::erase_if(candidates, [&](const ReplicaSet* other) { return get_load(other) > min_load; });
    if (!choice_.prefers_least_busy || candidates.size() == 1) return *candidates.front();
    return draw_group(candidates, groups_.scope.get_loop().generate_random_number());
  }

  bool has_alternative() const {
    const bool has_candidate = !std::ranges::all_of(
        list_candidates(),
        [](const ReplicaSet* replicas) { return has_recent_write_failure(*replicas); });
    if (!has_candidate && choice_.request_groups) choice_.request_groups();
    return has_candidate;
  }

  void finish_attempt(ReplicaSet& replicas, const Result<>& result) {
    --replicas.running_write_count;
    if (result.is_ok()) {
      replicas.write_failure_time_ms.reset();
      const int64_t now_ms = replicas.get_time_ms();
      replicas.slow_write_time_ms =
          now_ms - start_time_ms_ >= kSlowWriteMs ? std::optional(now_ms) : std::nullopt;
    } else if (const ErrorCode code = result.get_error().get_code();
               code == ErrorCode::kUnavailable || code == ErrorCode::kPermissionDenied) {
      replicas.write_failure_time_ms = replicas.get_time_ms();
      if (has_alternative()) return start_attempt();
    }
    std::exchange(on_done_, nullptr)(result);
  }

  ReplicaGroups& groups_;
  const GroupChoice choice_;
  const std::shared_ptr<const QuorumRequest> request_;
  Callback<> on_done_;
  std::set<uint32_t> tried_numbers_;
  int64_t start_time_ms_ = 0;  // Of the attempt.
};

}  // namespace

ReplicaGroups::ReplicaGroups(EventLoop& loop, Transport& transport, LedgerClientOptions options)
    : transport(transport),
      options(std::move(options)),
      block_uploads(loop, kMaxConcurrentUploads),
      block_downloads(loop, kMaxConcurrentDownloads),
      scope(loop) {
  add_group(kFirstGroupNumber, this->options.storage_node_names);
}

void ReplicaGroups::add_group(uint32_t number, const std::vector<std::string>& node_names) {
  replicas_by_group_.try_emplace(number, scope.get_loop(), transport, number, node_names,
                                 options.timeout_ms);
  if (!options.reconnects_late) return;
  for (const std::string& name : node_names)
    transport.set_max_reconnect_delay(name, kLateReconnectDelayMs);
}

GroupNumbers ReplicaGroups::list_groups(GroupState max_state) const {
  return merge_group_numbers({kFirstGroupNumber}, map_.list_groups(max_state));
}

void ReplicaGroups::update_map(const StorageMap& map) {
  if (map.version <= map_.version) return;
  map_ = map;
  for (const StorageGroup& group : map_.groups) {
    for (const auto& [name, address] : group.addresses) transport.add_node_address(name, address);
    add_group(group.number, group.list_node_names());
  }
}

void ReplicaGroups::refresh_map(const Callback<>& on_done) {
  if (!options.read_storage_map) return on_done(std::monostate());
  options.read_storage_map(scope.bind_callback(
      chain_callback<StorageMap>(on_done, [this, on_done](const StorageMap& map) {
        update_map(map);
        on_done(std::monostate());
      })));
}

void ReplicaGroups::request_map() {
  if (map_request_time_ms_ && scope.get_time_ms() - *map_request_time_ms_ < kMapRequestIntervalMs)
    return;
  map_request_time_ms_ = scope.get_time_ms();
  refresh_map([](const Result<>&) {});
}

// A client that submits a run has had no reason to read the map.
GroupChoice choose_any_group(ReplicaGroups& groups, bool has_chunks) {
  return {[&groups] { return groups.list_groups(GroupState::kActive); }, has_chunks,
          [&groups] { groups.request_map(); }};
}

GroupChoice choose_run_group(ReplicaGroups& groups, const std::string& run_id) {
  const auto list_groups = [&groups, run_id] {
    const auto run = groups.groups_by_run.find(run_id);
    return list_active_groups(groups,
                              run == groups.groups_by_run.end() ? GroupNumbers() : run->second);
  };
  const auto record_refusal = [&groups, run_id] {
    if (!groups.get_map().groups.empty())
      groups.refusal_times_ms[run_id] = groups.scope.get_time_ms();
  };
  return {list_groups, /*prefers_least_busy=*/true, record_refusal};
}

GroupChoice choose_write_back_group(ReplicaGroups& groups, uint32_t number,
                                    GroupNumbers run_numbers) {
  return {[&groups, number, run_numbers = std::move(run_numbers)] {
    GroupNumbers numbers = list_active_groups(groups, run_numbers);
    std::erase(numbers, number);
    numbers.insert(numbers.begin(), number);
    return numbers;
  }};
}

void write_to_any_group(ReplicaGroups& groups, GroupChoice choice, QuorumRequest request,
                        Callback<> on_done) {
  std::make_shared<GroupWrite>(groups, std::move(choice), std::move(request), std::move(on_done))
      ->start_attempt();
}

bool has_recent_write_failure(const ReplicaSet& replicas) {
  return replicas.write_failure_time_ms &&
         replicas.get_time_ms() - *replicas.write_failure_time_ms < kWriteFailureMemoryMs;
}

Error make_moved_objects_error(const ReplicaSet& replicas) {
  return {ErrorCode::kUnavailable,
          fmt::format("the data of storage group {} has moved, and its drain has not yet recorded "
                      "where; `heddle cluster status` shows the groups",
                      replicas.group_number)};
}

QuorumRequest make_chunk_write(v1::PutObjectRequest request,
                               std::vector<v1::StorageObject> chunks) {
  for (v1::StorageObject& chunk : chunks) {
    *(request.has_object() ? request.add_further_chunks() : request.mutable_object()) =
        std::move(chunk);
  }
  return {.path = storage_methods::kPutChunk.path,
          .message = request.SerializeAsString(),
          .upload_run_id = request.is_write_back() ? "" : request.run_id()};
}

QuorumRequest make_block_write(v1::PutObjectRequest request, v1::StorageObject block) {
  const bool is_small = block.content().size() <= kMaxUnconditionalUploadBytes;
  *request.mutable_object() = std::move(block);
  QuorumRequest write{storage_methods::kPutBlock.path, "", request.SerializeAsString(),
                      kUploadErrorTimeoutMs};
  if (!is_small) request.mutable_object()->clear_content();
  write.message = request.SerializeAsString();
  return write;
}

}  // namespace heddle
