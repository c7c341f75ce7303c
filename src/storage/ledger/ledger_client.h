#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/event_loop.h"
#include "rpc/transport.h"
#include "storage/ledger/storage_status.h"

namespace heddle {

// The limit for a file of a program. A result may be larger.
inline constexpr uint64_t kMaxArtifactBytes = uint64_t{1} << 30;

// A part of the error with which a node refuses a write while its queue is full.
inline constexpr std::string_view kOverloadMessage = "overloaded";

// The name of a chunk, an artifact or a block of one: compute_content_hash of its bytes.
using ObjectId = std::string;

struct LedgerClientOptions {
  // The first storage group, in the same order as on its nodes.
  std::vector<std::string> storage_node_names;
  // Each quorum write or read is retried with backoff for this long, then fails with kUnavailable.
  int64_t timeout_ms = 10'000;
  // Yields a map with every change from before the call. If unset, update_storage_map must have
  // received the current one.
  std::function<void(Callback<StorageMap>)> read_storage_map;
  // For workers: it spreads their handshakes with a restarted node, which then recovers first.
  bool reconnects_late = false;
};

// Chunks of one run, to be stored with the same records under a program of another run.
struct ChunkCopy {
  std::string source_run_id;
  std::vector<std::pair<ObjectId, uint64_t>> chunk_sizes;  // The ID and size in bytes of each.
  std::string target_run_id;
  uint32_t target_program_index = 0;
  GroupNumbers source_groups;  // Those that the source run lists.
};

struct StorageQuery {
  uint64_t max_retained_bytes = 0;  // The limit with which the caller compares retained_bytes.
  bool omits_runs = false;
};

class ReplicaGroups;

// Quorum access to the storage nodes. Every operation is idempotent. Callbacks run on the loop,
// never before the call returns and never after the client is destroyed.
class LedgerClient {
 public:
  LedgerClient(EventLoop& loop, Transport& transport, LedgerClientOptions options);
  ~LedgerClient();

  // Both ignore what is older than this client knows.
  void update_storage_map(const StorageMap& map);
  void update_placement(const StoragePlacement& placement);
  const StorageMap& get_storage_map() const;
  // Returns the runs for whose chunks put_chunk has lately found no group, in a cluster with
  // several.
  std::vector<std::string> list_unwritable_runs() const;

  // Succeeds once a majority of one of the run's groups has synced the chunk in one epoch. Without
  // a placement for the run, that is the first group. Only kUnavailable is worth a retry: kNotFound
  // means that the run was deleted, and kInvalidInput that the chunk is invalid.
  void put_chunk(std::string chunk_bytes, Callback<> on_done);
  // The same for one or more chunks of one run, in one write.
  void put_chunks(std::vector<std::string> chunks, Callback<> on_done);
  void get_chunk(const std::string& run_id, const ObjectId& chunk_id,
                 const Callback<std::string>& on_bytes);
  // Fails with kNotFound if one of the chunks is not stored. Concurrent reads of bulk data should
  // set `is_bulk`, which first asks the node with the fewest unanswered reads, and queues them
  // apart from other reads.
  void get_chunks(const std::string& run_id, std::vector<ObjectId> chunk_ids,
                  Callback<std::vector<std::string>> on_chunks, bool is_bulk = false);
  // The storage nodes copy the chunks themselves. Yields the groups that the target run must list,
  // possibly before it returns. With several groups, it omits the chunks of those that refuse them.
  void copy_chunks(const ChunkCopy& copy, const Callback<GroupNumbers>& on_groups);

  // Stores `bytes` until every run that put them is deleted. Uploads only the missing blocks.
  void put_artifact(const std::string& run_id, std::string bytes,
                    Callback<std::string> on_artifact_id);
  void get_artifact(const std::string& artifact_id, Callback<std::string> on_bytes);
  // The same for a file, of which only a few blocks are in memory at a time. `write_part` gets the
  // content in order, off the loop, and may throw; the content is verified only after its last
  // call.
  void put_artifact_file(const std::string& run_id, std::string path,
                         Callback<std::string> on_artifact_id);
  void stream_artifact(const std::string& artifact_id,
                       std::function<void(std::string_view)> write_part, Callback<> on_done);

  // Whether this client's writes of the run may use the reserve of a full disk, as a seal's do.
  void set_reserve_access(const std::string& run_id, bool may_use_reserve);

  // Permanently deletes the run's chunks, and the artifacts that no other run references.
  void delete_run(const std::string& run_id, Callback<> on_done);

  // Queries each node once, except those of erased groups. Never fails: a node that does not answer
  // is reported as unreachable.
  void get_storage_status(Callback<std::vector<StorageStatus>> on_status, StorageQuery query = {});

  // When a write last lacked a majority only because nodes were overloaded.
  std::optional<int64_t> get_overload_time_ms() const;

  EventLoop& get_loop() const;

 private:
  friend class CatalogClient;
  friend class ChunkFeed;
  friend class GroupDrain;

  std::unique_ptr<ReplicaGroups> groups_;
};

}  // namespace heddle
