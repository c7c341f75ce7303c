// The layout of objects on one disk. docs/contributors/formats.md lists the keys.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "proto/storage.pb.h"
#include "storage/ledger/disk.h"
#include "storage/ledger/object.h"

namespace heddle {

using RunStates = std::map<std::string, v1::StoredRunState>;

struct StoreWrite {
  std::string run_id;
  std::optional<v1::StorageObject> object;  // If unset, the write deletes the run.
  std::string summary;  // Of a chunk. validate_write sets it, unless a peer has.
  // If set, the write stores only this, also on a full disk.
  std::optional<v1::CatalogRecord> catalog_record;
  bool may_use_reserve = false;  // See FreeSpace.
  bool is_write_back = false;    // See PutObjectRequest.
  // It is copied from a peer. TransferQueues bounds such writes, so overload refuses none.
  bool is_repair = false;
};

struct StoreContents {
  RunStates runs;
  std::vector<v1::CatalogRecord> catalog_records;
  bool is_exhausted = false;  // As Disk::is_exhausted.
};

// A stored object is its kind in one byte, then its content. Throws kCorruptData.
v1::StorageObject decode_stored_object(const ObjectId& id, std::string_view value);

// What an object adds to the digest of its run.
uint64_t get_object_digest(const ObjectId& id);

// Checks the IDs and the content, and computes the summary. Throws kInvalidInput.
void validate_write(StoreWrite& write);

enum class WriteStatus : uint8_t {
  kStored,
  kNeedsContent,  // The write has only the ID of a block that the store lacks.
  kNeedsRepair,   // The same for a chunk.
  kRunDeleted,
  kDiskFull
};

struct DiskUsage {
  uint64_t used_bytes = 0;
  uint64_t live_bytes = 0;  // Without the deleted data that awaits a compaction.
  FreeSpace free_space;
};

struct CommitResult {
  std::vector<WriteStatus> statuses;
  RunStates changed_runs;
  uint64_t available_bytes = 0;  // Before the commit.
};

// Calls block, and throw the disk's errors. The const methods may run concurrently with anything.
// Of the others only one may run at a time, and after one throws, open_store must be the next.
class ObjectStore {
 public:
  explicit ObjectStore(std::shared_ptr<Disk> disk) : disk_(std::move(disk)) {}

  // With `is_damaged`, starts a new store that has the intact objects of the current one.
  StoreContents open_store(bool is_damaged);

  // Throws kCorruptData unless each block's reference count, and the object count and digest of
  // the latest runs with up to `max_chunk_count` chunks in all, match the keys of the stored
  // objects. The scrub checks the other runs first.
  void verify_totals(uint64_t max_chunk_count = 250'000);

  // Applies validated writes in order, with one sync.
  CommitResult commit_writes(const std::vector<StoreWrite>& writes);

  bool has_object(const std::string& run_id, ObjectKind kind, const ObjectId& id) const;

  // Reads the chunks of request.run_id, or artifact objects if that is empty.
  v1::GetObjectsResponse read_objects(const v1::GetObjectsRequest& request) const;

  // These list one page of the entries in (after_sequence, last_sequence]: the chunks with their
  // summaries, and all objects without.
  v1::ListChunksResponse list_chunks(const std::string& run_id, uint64_t after_sequence,
                                     uint64_t last_sequence) const;
  v1::ListEntriesResponse list_objects(const std::string& run_id, uint64_t after_sequence,
                                       uint64_t last_sequence) const;

  // Verifies a few megabytes from `cursor` on. Returns the next cursor, or "" at the end.
  std::string scrub_objects(const std::string& cursor) const;

  // Releases the space of the deleted runs, also of those whose compaction was interrupted, unless
  // that would rewrite far more than it frees. Only one call may run at a time.
  void compact_deleted_runs() const;

  DiskUsage get_usage() const;
  void probe_disk() const { disk_->probe_disk(); }
  void flush_excess_buffers(uint64_t max_live_bytes) const {
    disk_->flush_excess_buffers(max_live_bytes);
  }
  // Whether no space is available, or too little for the object that was last refused.
  bool is_full() const { return disk_->get_free_space().available_bytes <= refused_bytes_; }

 private:
  struct Transaction;

  std::optional<std::string> read_chunk(const std::string& run_id, const ObjectId& id) const;
  std::string read_summary(const std::string& run_id, const ObjectId& id) const;
  void verify_run_totals(const v1::StoredRunState& run) const;
  // Returns the next cursor, or "" after the last run.
  std::string scrub_run_totals(const std::string& cursor) const;
  void salvage_objects(DiskReader& damaged);
  WriteStatus add_object(const StoreWrite& write, Transaction& transaction);
  void delete_run(const std::string& run_id, Transaction& transaction);
  uint64_t& get_reference_count(const ObjectId& id, Transaction& transaction) const;
  v1::StoredRunState& update_run(const std::string& run_id, Transaction& transaction);
  void write_transaction(Transaction& transaction);

  std::shared_ptr<Disk> disk_;
  RunStates runs_;
  uint64_t last_sequence_ = 0;
  bool has_current_version_ = false;
  std::atomic<uint64_t> refused_bytes_ = 0;
};

}  // namespace heddle
