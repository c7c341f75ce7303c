#pragma once

#include <map>
#include <string>
#include <vector>

#include "storage/ledger/catalog_record.h"
#include "storage/ledger/local_replica.h"

namespace heddle {

// One incarnation's copy of the catalog. It holds the synced records only.
class CatalogReplica {
 public:
  CatalogReplica(EventLoop& loop, LocalReplica& replica, std::vector<v1::CatalogRecord> records);

  // Syncs those of `records` that supersede the stored ones. Fails with kPermissionDenied if one is
  // not a copy and has a lower epoch than this node has promised.
  void store_records(std::vector<v1::CatalogRecord> records, Callback<> on_done);

  // Sets the records, last_sequence and is_end of one page.
  v1::ListCatalogResponse list_records(uint64_t after_sequence) const;
  uint64_t get_last_sequence() const { return last_sequence_; }
  std::vector<v1::CatalogRecord> copy_records() const;
  const v1::CatalogRecord* find_record(const std::string& key) const;
  bool supersedes_stored_record(const v1::CatalogRecord& record) const;

 private:
  void commit_records(std::vector<v1::CatalogRecord> records, const Callback<>& on_done);
  void add_record(v1::CatalogRecord record);

  LocalReplica& replica_;
  std::map<uint64_t, v1::CatalogRecord> records_by_sequence_;
  std::map<std::string, uint64_t> sequences_by_key_;
  uint64_t last_sequence_ = 0;
  WriterEpoch promised_epoch_;
  OperationQueue writes_;  // One at a time, so that each check sees all earlier writes.
};

}  // namespace heddle
