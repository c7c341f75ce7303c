// Detects the writes that a RocksDB database has lost.
//
// RocksDB takes a damaged record length in its MANIFEST or write-ahead log for a torn last write,
// and replays any log that it finds. It can thus open without its last writes, or with a gap.
// So each batch adds a key with its number and deletes that of the previous batch, which remains
// after a gap. A file beside the database has the number of the last synced batch.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>
#include <mutex>

#include "base/file.h"

namespace heddle {

class WriteSequence {
 public:
  // Without `detects_rollback`, only gaps count as losses.
  WriteSequence(const std::filesystem::path& store_path, bool detects_rollback)
      : path_(store_path / "SYNCED"), detects_rollback_(detects_rollback) {}

  // Continues the sequence of `database`, which is null for a store that does not exist. Returns
  // Corruption if it has lost a write. No other call may be concurrent with this or the next one.
  rocksdb::Status load_sequence(rocksdb::DB* database);
  // Whether an existing store that must detect a rollback has no synced number, as those of earlier
  // releases, and its files allow that it has lost writes: it has no write-ahead log, or that or
  // the MANIFEST ends within a record.
  bool may_lack_unnumbered_writes() const;
  // Forgets the writes to a store that has been moved aside.
  void reset_sequence() { synced_number_ = 0; }

  rocksdb::Status write_batch(rocksdb::DB& database, rocksdb::WriteBatch& batch);
  rocksdb::Status sync_writes(rocksdb::DB& database);

 private:
  const std::filesystem::path path_;
  const bool detects_rollback_;
  std::mutex mutex_;
  uint64_t last_number_ = 0;
  uint64_t synced_number_ = 0;
};

}  // namespace heddle
