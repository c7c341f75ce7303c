#include "storage/ledger/object_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "rpc/transport.h"
#include "search/schedule/binary_codec.h"
#include "storage/ledger/store_keys.h"
#include "storage/ledger/summary_codec.h"

namespace heddle {
namespace {

using MutationKind = DiskMutation::Kind;

constexpr size_t kMaxRunIdLength = 128;
constexpr size_t kPageBytes = size_t{4} << 20;
constexpr int kRepairPageEntryCount = 4096;

std::string make_marker_key(const std::string& run_id, ObjectKind kind, const ObjectId& id) {
  return make_run_key(run_id, kind == ObjectKind::kChunk ? kChunkMarkerTag : kReferenceTag, id);
}

// `reference` is a sequence number, then the size of the block unless an earlier release wrote it.
uint64_t decode_block_size(std::string_view reference) {
  return reference.size() > kSequenceLength
             ? decode_fields<uint64_t>(reference.substr(kSequenceLength))
             : kBlockBytes;
}

std::string make_log_key(const std::string& run_id, uint64_t sequence) {
  return make_run_key(run_id, kLogTag, format_sequence(sequence));
}

std::string summarize_written_chunk(const StoreWrite& write) {
  const ChunkSummary summary = summarize_chunk(write.object->content());
  require_valid(summary.header.scope.run_id == write.run_id, "the chunk belongs to another run");
  std::string bytes = encode_summary(summary);
  require_valid(bytes.size() <= kMaxChunkBytes, "the chunk's summary exceeds the size limit");
  return bytes;
}

// Appends the Protobuf encoding of one element of ListEntriesResponse.entries.
void append_chunk_entry(std::string_view id, std::string_view summary, std::string& entries) {
  const auto make_tag = [](uint32_t field_number) { return field_number << 3 | 2; };
  BinaryWriter{entries}(make_tag(v1::ListEntriesResponse::kEntriesFieldNumber),
                        encode_fields(make_tag(v1::LedgerEntry::kIdFieldNumber), id,
                                      make_tag(v1::LedgerEntry::kSummaryFieldNumber), summary));
}

struct LogEntry {
  uint64_t sequence = 0;
  ObjectKind kind{};
  std::string_view id;
  std::string_view summary;
};

LogEntry decode_log_entry(std::string_view value) {
  LogEntry entry;
  BinaryReader{value}(entry.sequence, entry.kind, entry.id, entry.summary);
  return entry;
}

// Calls add_entry(page, kind, id, summary) for the log entries in (after_sequence, last_sequence]
// until it returns false.
template <typename Page>
Page read_log_page(Disk& disk, const std::string& run_id, uint64_t after_sequence,
                   uint64_t last_sequence, auto add_entry) {
  Page page;
  page.set_last_sequence(last_sequence);
  const auto visit_entry = [&](std::string_view, std::string_view value) {
    const auto [sequence, kind, id, summary] = decode_log_entry(value);
    if (add_entry(page, kind, id, summary)) return true;
    page.set_last_sequence(sequence);
    return false;
  };
  if (after_sequence < last_sequence) {
    disk.scan_range(make_log_key(run_id, after_sequence + 1),
                    make_log_key(run_id, last_sequence + 1), visit_entry);
  }
  page.set_is_end(page.last_sequence() == last_sequence);
  return page;
}

}  // namespace

v1::StorageObject decode_stored_object(const ObjectId& id, std::string_view value) {
  if (value.empty() || !is_object_intact(static_cast<ObjectKind>(value[0]), id, value.substr(1))) {
    throw Error(ErrorCode::kCorruptData, "stored object " + id + " does not match its ID");
  }
  v1::StorageObject object;
  object.set_kind(value[0]);
  object.set_id(id);
  object.set_content(value.data() + 1, value.size() - 1);
  return object;
}

uint64_t get_object_digest(const ObjectId& id) {
  return std::stoull(id.substr(0, 16), nullptr, 16);
}

void validate_write(StoreWrite& write) try {
  if (write.catalog_record) return;
  require_valid(!write.run_id.empty() && write.run_id.size() <= kMaxRunIdLength &&
                    write.run_id.find('/') == std::string::npos,
                "run_id must have 1 to 128 bytes and no slash");
  if (!write.object) return;
  const auto kind = static_cast<ObjectKind>(write.object->kind());
  require_valid(kind <= ObjectKind::kBlockIndex, "the object kind is unknown");
  require_valid(is_content_hash(write.object->id()), "the object ID is not a SHA-256 hash");
  if (!write.object->has_content() && (kind != ObjectKind::kChunk || write.is_write_back)) return;
  require_valid(is_object_intact(kind, write.object->id(), write.object->content()),
                "the content exceeds its size limit or does not match the object ID");
  // A peer has checked the records of the same bytes, which takes ten times as long as the hash.
  if (kind == ObjectKind::kChunk && write.summary.empty())
    write.summary = summarize_written_chunk(write);
} catch (const Error& error) {
  throw Error(ErrorCode::kInvalidInput, fmt::format("write refused: {}", error.what()));
}

struct ObjectStore::Transaction {
  std::vector<DiskMutation> mutations;
  std::set<std::string> marker_keys;
  std::map<ObjectId, uint64_t> reference_counts;
  std::set<std::string> changed_run_ids;
  FreeSpace free_space;
  uint64_t allocated_bytes = 0;
};

StoreContents ObjectStore::open_store(bool is_damaged) {
  is_damaged ? disk_->reset_store() : disk_->open_store();
  const std::optional<std::string> version = disk_->read_value(kVersionKey);
  has_current_version_ = version == kStoreVersion || version == kChunkFileStoreVersion;
  if (version && version != "1" && !has_current_version_) {
    throw Error(
        ErrorCode::kInvalidInput,
        fmt::format("the store has format version {}, but this build reads versions 1 to {}; "
                    "use the Heddle version that wrote it",
                    *version, kChunkFileStoreVersion));
  }
  runs_.clear();
  last_sequence_ = 0;
  disk_->scan_range("r", "s", [&](std::string_view, std::string_view value) {
    const auto run = parse_message<v1::StoredRunState>(std::string(value)).get_value();
    last_sequence_ = std::max(last_sequence_, run.last_sequence());
    runs_[run.run_id()] = run;
    return true;
  });
  // A crashed process can leave writes that are readable but not yet durable.
  if (version) disk_->sync_writes();
  disk_->salvage_damaged_stores([this](DiskReader& damaged) { salvage_objects(damaged); });
  StoreContents contents{.runs = runs_, .is_exhausted = disk_->is_exhausted()};
  disk_->scan_range("k", "l", [&](std::string_view, std::string_view value) {
    contents.catalog_records.push_back(
        parse_message<v1::CatalogRecord>(std::string(value)).get_value());
    return true;
  });
  return contents;
}

CommitResult ObjectStore::commit_writes(const std::vector<StoreWrite>& writes) {
  CommitResult result;
  Transaction transaction{.free_space = disk_->get_free_space()};
  if (!has_current_version_)
    transaction.mutations.push_back({.key = kVersionKey, .value = kStoreVersion});
  bool changes_catalog = false;
  const bool is_exhausted = disk_->is_exhausted();
  if (is_exhausted) transaction.free_space = {};
  result.available_bytes = transaction.free_space.available_bytes;
  for (const StoreWrite& write : writes) {
    if (is_exhausted && !write.object) {
      result.statuses.push_back(WriteStatus::kDiskFull);
      continue;
    }
    if (const auto& record = write.catalog_record) {
      transaction.mutations.push_back(
          {.key = "k" + record->key(), .value = record->SerializeAsString()});
      changes_catalog = true;
    } else if (!write.object) {
      delete_run(write.run_id, transaction);
    }
    result.statuses.push_back(write.object ? add_object(write, transaction) : WriteStatus::kStored);
  }
  if (transaction.changed_run_ids.empty() && !changes_catalog) return result;
  write_transaction(transaction);
  disk_->sync_writes();
  has_current_version_ = true;
  for (const std::string& run_id : transaction.changed_run_ids) {
    result.changed_runs[run_id] = runs_[run_id];
  }
  return result;
}

void ObjectStore::write_transaction(Transaction& transaction) {
  std::vector<DiskMutation> mutations = std::exchange(transaction.mutations, {});
  for (const auto& [id, count] : std::exchange(transaction.reference_counts, {})) {
    if (count > 0) {
      mutations.push_back({.key = "n" + id, .value = encode_fields(count)});
    } else {
      mutations.push_back({MutationKind::kDelete, "n" + id});
      mutations.push_back({MutationKind::kDelete, "b" + id});
    }
  }
  for (const std::string& run_id : transaction.changed_run_ids) {
    mutations.push_back({.key = "r" + run_id, .value = runs_[run_id].SerializeAsString()});
  }
  disk_->write_batch(mutations);
}

v1::StoredRunState& ObjectStore::update_run(const std::string& run_id, Transaction& transaction) {
  transaction.changed_run_ids.insert(run_id);
  v1::StoredRunState& run = runs_[run_id];
  run.set_run_id(run_id);
  run.set_last_sequence(++last_sequence_);
  return run;
}

uint64_t& ObjectStore::get_reference_count(const ObjectId& id, Transaction& transaction) const {
  const auto [entry, is_new] = transaction.reference_counts.try_emplace(id);
  if (is_new) {
    if (const auto value = disk_->read_value("n" + id)) {
      entry->second = decode_fields<uint64_t>(*value);
    }
  }
  return entry->second;
}

WriteStatus ObjectStore::add_object(const StoreWrite& write, Transaction& transaction) {
  if (const auto run = runs_.find(write.run_id); run != runs_.end() && run->second.is_deleted()) {
    return WriteStatus::kRunDeleted;
  }
  const v1::StorageObject& object = *write.object;
  const auto kind = static_cast<ObjectKind>(object.kind());
  const std::string marker_key = make_marker_key(write.run_id, kind, object.id());
  const bool is_chunk = kind == ObjectKind::kChunk;
  const auto [available_bytes, reserve_bytes, write_back_bytes] = transaction.free_space;
  if (transaction.marker_keys.contains(marker_key) || disk_->read_value(marker_key)) {
    // If a write-back into the reserve let the worker go on, its next chunks would use that up.
    const bool is_upload = is_chunk && !write.is_write_back && !write.is_repair;
    return is_upload && available_bytes == 0 && !write.may_use_reserve ? WriteStatus::kDiskFull
                                                                       : WriteStatus::kStored;
  }

  // Chunk keys ascend with the sequence number, so compactions rarely rewrite old chunks.
  const std::string sequence = format_sequence(last_sequence_ + 1);
  const std::string object_key =
      is_chunk ? make_run_key(write.run_id, kChunkTag, sequence + object.id()) : "b" + object.id();
  uint64_t size_bytes = object.content().size() + write.summary.size();
  if (is_chunk || get_reference_count(object.id(), transaction) == 0) {
    if (!object.has_content())
      return is_chunk ? WriteStatus::kNeedsRepair : WriteStatus::kNeedsContent;
    // During a flush, the object is in the write-ahead log and in a table file.
    const uint64_t required_bytes = 2 * size_bytes;
    const uint64_t usable_reserve_bytes = write.may_use_reserve ? reserve_bytes
                                          : write.is_write_back ? write_back_bytes
                                                                : 0;
    if (transaction.allocated_bytes + required_bytes >= available_bytes + usable_reserve_bytes) {
      refused_bytes_ = required_bytes;
      return WriteStatus::kDiskFull;
    }
    transaction.allocated_bytes += required_bytes;
    transaction.mutations.push_back(
        {.key = object_key, .value = static_cast<char>(kind) + object.content()});
  } else {
    // Another run may have added the block earlier in this commit.
    if (std::ranges::count(transaction.mutations, object_key, &DiskMutation::key) > 0) {
      write_transaction(transaction);
    }
    // The acknowledgement must not rest on a damaged copy.
    const std::string value = disk_->read_value(object_key).value_or("");
    size_bytes = decode_stored_object(object.id(), value).content().size();
  }
  if (!is_chunk) ++get_reference_count(object.id(), transaction);

  v1::StoredRunState& run = update_run(write.run_id, transaction);
  run.set_object_count(run.object_count() + 1);
  if (is_chunk) run.set_chunk_count(run.chunk_count() + 1);
  run.set_stored_bytes(run.stored_bytes() + size_bytes);
  run.set_digest(run.digest() + get_object_digest(object.id()));
  transaction.marker_keys.insert(marker_key);
  transaction.mutations.push_back(
      {.key = marker_key, .value = is_chunk ? sequence : sequence + encode_fields(size_bytes)});
  transaction.mutations.push_back(
      {.key = make_log_key(write.run_id, last_sequence_),
       .value = encode_fields(last_sequence_, kind, object.id(), write.summary)});
  return WriteStatus::kStored;
}

void ObjectStore::delete_run(const std::string& run_id, Transaction& transaction) {
  if (runs_[run_id].is_deleted()) return;
  write_transaction(transaction);  // The scan must see the earlier writes of this commit.
  std::map<ObjectId, uint64_t> block_sizes;
  const std::string begin_key = make_run_key(run_id, kReferenceTag);
  disk_->scan_range(begin_key, begin_key + kEndTag,
                    [&](std::string_view key, std::string_view value) {
                      block_sizes.emplace(key.substr(begin_key.size()), decode_block_size(value));
                      return true;
                    });
  uint64_t freed_block_bytes = 0;
  for (const auto& [id, size_bytes] : block_sizes) {
    if (--get_reference_count(id, transaction) == 0) freed_block_bytes += size_bytes;
  }
  transaction.mutations.push_back(
      {MutationKind::kDeleteRange, begin_key, make_run_key(run_id, kEndTag)});
  if (runs_[run_id].object_count() > 0) {
    transaction.mutations.push_back(
        {.key = "u" + run_id, .value = encode_fields(freed_block_bytes)});
  }
  runs_[run_id].Clear();
  update_run(run_id, transaction).set_is_deleted(true);
}

bool ObjectStore::has_object(const std::string& run_id, ObjectKind kind, const ObjectId& id) const {
  return disk_->read_value(make_marker_key(run_id, kind, id)).has_value();
}

std::optional<std::string> ObjectStore::read_chunk(const std::string& run_id,
                                                   const ObjectId& id) const {
  const auto sequence = disk_->read_value(make_marker_key(run_id, ObjectKind::kChunk, id));
  if (!sequence) return std::nullopt;
  return disk_->read_value(make_run_key(run_id, kChunkTag, *sequence + id));
}

std::string ObjectStore::read_summary(const std::string& run_id, const ObjectId& id) const {
  const auto sequence = disk_->read_value(make_marker_key(run_id, ObjectKind::kChunk, id));
  const auto value =
      sequence ? disk_->read_value(make_run_key(run_id, kLogTag, *sequence)) : std::nullopt;
  if (!value) return "";
  const LogEntry entry = decode_log_entry(*value);
  return std::string(entry.id == id ? entry.summary : "");
}

v1::GetObjectsResponse ObjectStore::read_objects(const v1::GetObjectsRequest& request) const {
  v1::GetObjectsResponse response;
  size_t byte_count = 0;
  for (const ObjectId& id : request.ids()) {
    const std::optional<std::string> value =
        request.run_id().empty() ? disk_->read_value("b" + id) : read_chunk(request.run_id(), id);
    if (!value && request.skips_absent()) continue;
    if (!value) break;
    *response.add_objects() = decode_stored_object(id, *value);
    if (request.includes_summaries()) {
      response.add_summaries(read_summary(request.run_id(), id));
      byte_count += response.summaries().rbegin()->size();
    }
    if ((byte_count += value->size()) >= kPageBytes) break;
  }
  return response;
}

v1::ListChunksResponse ObjectStore::list_chunks(const std::string& run_id, uint64_t after_sequence,
                                                uint64_t last_sequence) const {
  std::string entries;
  const auto add_entry = [&](v1::ListChunksResponse&, ObjectKind kind, std::string_view id,
                             std::string_view summary) {
    if (kind == ObjectKind::kChunk) append_chunk_entry(id, summary, entries);
    return entries.size() < kPageBytes;
  };
  auto page = read_log_page<v1::ListChunksResponse>(*disk_, run_id, after_sequence, last_sequence,
                                                    add_entry);
  page.MergeFromString(entries);
  return page;
}

v1::ListEntriesResponse ObjectStore::list_objects(const std::string& run_id,
                                                  uint64_t after_sequence,
                                                  uint64_t last_sequence) const {
  size_t byte_count = 0;
  const auto add_entry = [&](v1::ListEntriesResponse& page, ObjectKind kind, std::string_view id,
                             std::string_view summary) {
    v1::LedgerEntry& entry = *page.add_entries();
    entry.set_kind(static_cast<uint32_t>(kind));
    entry.set_id(id.data(), id.size());
    byte_count += summary.size();
    return page.entries_size() < kRepairPageEntryCount && byte_count < kPageBytes;
  };
  return read_log_page<v1::ListEntriesResponse>(*disk_, run_id, after_sequence, last_sequence,
                                                add_entry);
}

}  // namespace heddle
