// What the disks have synced and what the writers were told, observed outside the protocol.
#pragma once

#include <map>
#include <set>

#include "search/chunk/chunk.h"
#include "search/schedule/record.h"
#include "support/memory_disk.h"

namespace heddle {

// Acknowledgements are numbered from 1 in order of occurrence.
inline constexpr uint64_t kNeverAcknowledged = UINT64_MAX;

// One distinct record of a prefix that a majority of the disks has synced.
struct DurableRecord {
  Record record;
  uint64_t acknowledgement_number = kNeverAcknowledged;
};

// Blocked records are omitted.
using DurableRecords = std::map<Prefix, std::vector<DurableRecord>>;

class LedgerHistory {
 public:
  explicit LedgerHistory(size_t group_size) : group_size_(group_size) {}

  void record_sync(const std::string& node_name, std::string_view chunk_bytes);
  // Checks P1: a majority of one group must have synced the chunk.
  void record_acknowledgement(const std::string& chunk_id);

  uint64_t get_acknowledgement_count() const { return acknowledgement_count_; }
  bool is_durable(const std::string& chunk_id) const;
  const DurableRecords& get_records(const std::string& run_id, uint32_t program_index) {
    return records_[{run_id, program_index}];
  }
  const std::set<std::string>& get_acknowledged_chunk_ids(const std::string& run_id) {
    return acknowledged_chunk_ids_[run_id];
  }

 private:
  struct ObservedChunk {
    ChunkScope scope;
    std::vector<Record> records;
    std::map<size_t, std::set<std::string>> synced_names_by_group;
    bool is_durable = false;
  };

  DurableRecord& add_durable_record(const ChunkScope& scope, const Record& record);

  const size_t group_size_;
  uint64_t acknowledgement_count_ = 0;
  std::map<std::string, ObservedChunk> chunks_;
  std::map<std::pair<std::string, uint32_t>, DurableRecords> records_;
  std::map<std::string, std::set<std::string>> acknowledged_chunk_ids_;
};

// Reports each chunk to the history when it is synced.
class RecordingDisk final : public MemoryDisk {
 public:
  RecordingDisk(std::string node_name, LedgerHistory& history)
      : node_name_(std::move(node_name)), history_(history) {}

  void write_batch(const std::vector<DiskMutation>& mutations) override;
  void sync_writes() override;

  void lose_power();
  std::set<std::string> list_synced_chunk_ids();

  bool is_sync_failing = false;  // Writes stay readable, but a power loss drops them.

 private:
  const std::string node_name_;
  LedgerHistory& history_;
  std::vector<std::string> unsynced_chunks_;
};

// Returns the chunk in a disk value, or an empty view if the value is anything else.
std::string_view extract_chunk(std::string_view disk_value);

}  // namespace heddle
