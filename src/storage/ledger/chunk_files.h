// Keeps a replica's large chunks out of the LSM tree, whose log, flush and compactions would write
// each four or five times.
//
// Each run has one append-only file beside the table files. A chunk is synced there before the
// write batch that has its position as the value of its key, and the file's new size under another
// key. The database thus decides what exists: bytes beyond that size are overwritten, and a shorter
// file is damage. Deleting a run removes its file. journal/chunk-files.md compares this with
// RocksDB's blob files.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>

#include "storage/ledger/disk.h"

namespace heddle {

// Adds `mutations` to `batch`. If `uses_files`, it first moves their large chunks into files. Only
// one call that has chunks may run at a time.
rocksdb::Status build_write_batch(rocksdb::DB& database, const std::vector<DiskMutation>& mutations,
                                  bool uses_files, rocksdb::WriteBatch& batch);

// Whether `value` is the position of a chunk in a file.
bool is_chunk_position(std::string_view key, std::string_view value);
// Replaces such a position by the chunk's value. Returns NotFound if the run has been deleted.
rocksdb::Status load_chunk_value(rocksdb::DB& database, std::string_view key, std::string& value);

// Returns Corruption if the file of a run is shorter than `database` says.
rocksdb::Status check_chunk_files(rocksdb::DB& database);
void remove_chunk_file(const std::filesystem::path& store_path, const std::string& run_id);
bool is_chunk_file_name(std::string_view file_name);

// Resolves the positions in a part of the damaged store at `store_path`. A chunk that cannot be
// read has an empty value.
class SalvagedChunkReader final : public DiskReader {
 public:
  SalvagedChunkReader(DiskReader& part, std::filesystem::path store_path)
      : part_(part), store_path_(std::move(store_path)) {}

  std::optional<std::string> read_value(const std::string& key) override {
    return part_.read_value(key);
  }
  void scan_range(const std::string& begin_key, const std::string& end_key,
                  const ScanVisitor& visit) override;

 private:
  DiskReader& part_;
  const std::filesystem::path store_path_;
};

}  // namespace heddle
