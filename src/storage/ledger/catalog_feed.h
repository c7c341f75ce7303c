#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/ledger/catalog_record.h"
#include "storage/ledger/replica_set.h"

namespace heddle {

namespace v1 {
class CatalogRecord;
class ListCatalogResponse;
}  // namespace v1

using CatalogValues = std::map<std::string, std::string>;

// Follows the catalog records of all storage nodes. A record is committed once a majority has
// accepted it from its writer. A copy does not count: the node may have promised a higher epoch,
// whose writer never saw the record.
class CatalogFeed {
 public:
  // Receives newly committed values. Those of one key come in the order of their versions.
  using CommitHandler = std::function<void(const CatalogValues&)>;

  CatalogFeed(ReplicaSet& replicas, CommitHandler on_commit);

  // Succeeds once a caught-up majority, all of which has promised `min_epoch`, has listed all that
  // it held at the call. Each key's latest committed record is then delivered, unless the key has
  // an uncommitted one.
  void refresh_records(WriterEpoch min_epoch, Callback<> on_done);

  // For records that the caller has written to a majority.
  void record_commit(const CatalogValues& values, RecordVersion version);

  // The keys that start with `prefix` and whose highest record is not known to be committed.
  CatalogValues list_uncommitted_values(const std::string& prefix) const;
  // The committed values of which no majority has its writer's record any more, only copies.
  CatalogValues list_copied_values() const;
  // Whether a caught-up majority has answered refresh `refresh_number`, or a later one, without any
  // uncommitted record of `key`. None of those was then committed when that refresh began.
  bool is_absent_from_majority(const std::string& key, uint64_t refresh_number) const;
  uint64_t get_next_refresh_number() const { return last_refresh_number_ + 1; }
  WriterEpoch get_highest_epoch() const { return highest_epoch_; }
  // Whether a majority, caught up or not, has ever been listed to its end.
  bool has_listed_majority() const;

 private:
  struct NodeListing {
    uint64_t cursor = 0;
    WriterEpoch promised_epoch;
    uint64_t answered_refresh_number =
        0;  // It has listed its records for all refreshes up to this.
  };

  struct UncommittedRecord {
    RecordVersion version;
    std::string value;
    NodeMask acceptors = 0;
    NodeMask holders = 0;  // They list some uncommitted record of the key, or a copy of one.
  };

  struct CopiedRecord {
    NodeMask holders = 0;  // Their record of the key is a copy.
    // Of the highest copy that was listed while the other nodes were no majority.
    std::optional<RecordVersion> version;
    std::string value;
  };

  struct Refresh {
    WriterEpoch min_epoch;
    Callback<> on_done;
  };

  void request_pages();
  void request_page(size_t node);
  void handle_page(size_t node, uint64_t refresh_number, const v1::ListCatalogResponse& page);
  CatalogValues add_records(size_t node, const v1::ListCatalogResponse& page);
  void track_copy(size_t node, const v1::CatalogRecord& record);
  bool excludes_majority(NodeMask nodes) const;
  void retry_refresh(uint64_t refresh_number, uint32_t retry_count, int64_t deadline_ms);
  void finish_refreshes();

  ReplicaSet& replicas_;
  const CommitHandler on_commit_;
  std::vector<NodeListing> listings_;
  std::vector<Epoch> epochs_;  // Of each node's last page.
  std::vector<std::string> errors_;
  NodeMask pending_nodes_ = 0;
  NodeMask listed_nodes_ = 0;
  WriterEpoch highest_epoch_;

  std::map<std::string, RecordVersion> committed_versions_;
  std::map<std::string, UncommittedRecord> uncommitted_records_;
  std::map<std::string, CopiedRecord> copied_records_;
  std::map<uint64_t, Refresh> refreshes_;
  uint64_t last_refresh_number_ = 0;
  TaskScope scope_;
};

}  // namespace heddle
