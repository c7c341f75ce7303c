#include "storage/ledger/catalog_replica.h"

#include <algorithm>

namespace heddle {
namespace {

constexpr size_t kMaxWaitingCatalogWrites = 256;

}  // namespace

CatalogReplica::CatalogReplica(EventLoop& loop, LocalReplica& replica,
                               std::vector<v1::CatalogRecord> records)
    : replica_(replica), writes_(loop, 1) {
  for (v1::CatalogRecord& record : records) add_record(std::move(record));
}

void CatalogReplica::store_records(std::vector<v1::CatalogRecord> records, Callback<> on_done) {
  if (writes_.get_waiting_count() >= kMaxWaitingCatalogWrites) {
    return on_done(
        Error(ErrorCode::kUnavailable, "overloaded: too many catalog writes are queued"));
  }
  writes_.add_operation([this, records = std::move(records),
                         on_done = std::move(on_done)](const EventLoop::Task& release) {
    commit_records(records, [release, on_done](const Result<>& result) {
      release();
      on_done(result);
    });
  });
}

const v1::CatalogRecord* CatalogReplica::find_record(const std::string& key) const {
  const auto sequence = sequences_by_key_.find(key);
  return sequence == sequences_by_key_.end() ? nullptr : &records_by_sequence_.at(sequence->second);
}

bool CatalogReplica::supersedes_stored_record(const v1::CatalogRecord& record) const {
  const v1::CatalogRecord* stored = find_record(record.key());
  return stored == nullptr || std::pair(get_record_version(record), !record.is_copy()) >
                                  std::pair(get_record_version(*stored), !stored->is_copy());
}

void CatalogReplica::commit_records(std::vector<v1::CatalogRecord> records,
                                    const Callback<>& on_done) {
  if (std::ranges::any_of(records, [this](const v1::CatalogRecord& record) {
        return !record.is_copy() && get_record_version(record).epoch < promised_epoch_;
      })) {
    return on_done(Error(ErrorCode::kPermissionDenied, kStaleEpochMessage));
  }
  std::erase_if(records, [this](const auto& record) { return !supersedes_stored_record(record); });
  if (records.empty()) return on_done(std::monostate());
  std::vector<StoreWrite> writes;
  writes.reserve(records.size());
  for (const v1::CatalogRecord& record : records) writes.push_back({.catalog_record = record});
  const auto on_status = [this, records, on_done](WriteStatus status) {
    if (status != WriteStatus::kStored) {
      return on_done(
          Error(ErrorCode::kUnavailable, "the disk is full, so remove other files or add space"));
    }
    for (const v1::CatalogRecord& record : records) add_record(record);
    on_done(std::monostate());
  };
  replica_.write_objects(std::move(writes), chain_callback<WriteStatus>(on_done, on_status));
}

std::vector<v1::CatalogRecord> CatalogReplica::copy_records() const {
  std::vector<v1::CatalogRecord> records;
  records.reserve(records_by_sequence_.size());
  for (const auto& [sequence, record] : records_by_sequence_) records.push_back(record);
  return records;
}

void CatalogReplica::add_record(v1::CatalogRecord record) {
  promised_epoch_ = std::max(promised_epoch_, get_record_version(record).epoch);
  records_by_sequence_.erase(std::exchange(sequences_by_key_[record.key()], ++last_sequence_));
  records_by_sequence_[last_sequence_] = std::move(record);
}

v1::ListCatalogResponse CatalogReplica::list_records(uint64_t after_sequence) const {
  v1::ListCatalogResponse page;
  auto next = records_by_sequence_.upper_bound(after_sequence);
  for (size_t byte_count = 0; next != records_by_sequence_.end() && byte_count < kCatalogPageBytes;
       ++next) {
    byte_count += (*page.add_records() = next->second).ByteSizeLong();
  }
  page.set_is_end(next == records_by_sequence_.end());
  page.set_last_sequence(page.is_end() ? last_sequence_ : next->first - 1);
  return page;
}

}  // namespace heddle
