#include "simulation/ledger_history.h"

#include <algorithm>

#include "base/hash.h"
#include "search/chunk/chunk_reader.h"
#include "simulation/violation.h"

namespace heddle {

// A stored object is one byte for its kind, then its content.
std::string_view extract_chunk(std::string_view disk_value) {
  static const std::string kSignature = '\0' + pack_chunk({}, {}).substr(0, 4);
  return disk_value.starts_with(kSignature) ? disk_value.substr(1) : std::string_view();
}

void LedgerHistory::record_sync(const std::string& node_name, std::string_view chunk_bytes) {
  ObservedChunk& chunk = chunks_[compute_content_hash(chunk_bytes)];
  const size_t group_number = std::stoul(node_name.substr(node_name.find('-') + 1)) / group_size_;
  std::set<std::string>& synced_names = chunk.synced_names_by_group[group_number];
  synced_names.insert(node_name);
  if (2 * synced_names.size() <= group_size_ || std::exchange(chunk.is_durable, true)) return;
  ChunkReader reader(chunk_bytes);
  chunk.scope = reader.get_header().scope;
  while (chunk.scope.kind == ChunkKind::kCoverage && reader.read_record()) {
    if (reader.get_record().has_flag(kBlockedFlag)) continue;
    add_durable_record(chunk.scope,
                       chunk.records.emplace_back(reader.get_record().decode_record()));
  }
}

void LedgerHistory::record_acknowledgement(const std::string& chunk_id) {
  const ObservedChunk& chunk = chunks_[chunk_id];
  check_promise("P1", is_durable(chunk_id),
                "chunk {} is acknowledged, but no majority has synced it", chunk_id);
  if (!acknowledged_chunk_ids_[chunk.scope.run_id].insert(chunk_id).second) return;
  ++acknowledgement_count_;
  for (const Record& record : chunk.records) {
    uint64_t& number = add_durable_record(chunk.scope, record).acknowledgement_number;
    number = std::min(number, acknowledgement_count_);
  }
}

bool LedgerHistory::is_durable(const std::string& chunk_id) const {
  const auto chunk = chunks_.find(chunk_id);
  return chunk != chunks_.end() && chunk->second.is_durable;
}

DurableRecord& LedgerHistory::add_durable_record(const ChunkScope& scope, const Record& record) {
  std::vector<DurableRecord>& copies = records_[{scope.run_id, scope.program_index}][record.prefix];
  const auto copy = std::ranges::find(copies, record, &DurableRecord::record);
  return copy != copies.end() ? *copy : copies.emplace_back(DurableRecord{record});
}

void RecordingDisk::write_batch(const std::vector<DiskMutation>& mutations) {
  MemoryDisk::write_batch(mutations);
  for (const DiskMutation& mutation : mutations) {
    const std::string_view chunk = extract_chunk(mutation.value);
    if (!chunk.empty()) unsynced_chunks_.emplace_back(chunk);
  }
}

void RecordingDisk::sync_writes() {
  if (is_sync_failing) throw Error(ErrorCode::kUnavailable, "injected sync failure");
  MemoryDisk::sync_writes();
  for (const std::string& chunk : unsynced_chunks_) history_.record_sync(node_name_, chunk);
  unsynced_chunks_.clear();
}

void RecordingDisk::lose_power() {
  drop_unsynced_writes();
  unsynced_chunks_.clear();
}

std::set<std::string> RecordingDisk::list_synced_chunk_ids() {
  std::set<std::string> chunk_ids;
  for (const auto& [key, value] : get_synced_contents()) {
    const std::string_view chunk = extract_chunk(value);
    if (!chunk.empty()) chunk_ids.insert(compute_content_hash(chunk));
  }
  return chunk_ids;
}

}  // namespace heddle
