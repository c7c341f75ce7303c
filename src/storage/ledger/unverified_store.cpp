#include "storage/ledger/unverified_store.h"

#include <rocksdb/sst_file_reader.h>

#include <fstream>
#include <set>

namespace heddle {
namespace {

// A table file that does not open is taken for the output of an interrupted flush or compaction.
bool has_missing_key(rocksdb::DB& reader, const std::filesystem::path& table_path) {
  rocksdb::SstFileReader table(reader.GetOptions());
  if (!table.Open(table_path).ok()) return false;
  const rocksdb::ReadOptions options;  // The iterator keeps a reference.
  const std::unique_ptr<rocksdb::Iterator> entry(table.NewIterator(options));
  std::string value;
  for (entry->SeekToFirst(); entry->Valid(); entry->Next()) {
    if (!reader.Get(options, entry->key(), &value).ok()) return true;
  }
  return !entry->status().ok();
}

}  // namespace

rocksdb::Status keep_discardable_files(rocksdb::DB& reader,
                                       const std::filesystem::path& kept_path) {
  std::vector<rocksdb::LiveFileMetaData> live_tables;
  reader.GetLiveFilesMetaData(&live_tables);
  std::set<std::string> live_names;
  for (const rocksdb::LiveFileMetaData& table : live_tables)
    live_names.insert(table.relative_filename);

  std::filesystem::remove_all(kept_path);
  std::error_code error;
  // Commands warn while `kept_path` exists, and an empty file needs no block.
  if (!std::filesystem::create_directory(kept_path, error)) std::ofstream(kept_path).close();
  bool needs_salvage = false;
  for (const auto& file : std::filesystem::directory_iterator(reader.GetName())) {
    const std::string name = file.path().filename();
    const bool is_dropped_table = name.ends_with(".sst") && !live_names.contains(name);
    if (is_dropped_table && has_missing_key(reader, file.path())) needs_salvage = true;
    if (!error && (is_dropped_table || name.ends_with(".log") || name.starts_with("MANIFEST-"))) {
      std::filesystem::create_hard_link(file.path(), kept_path / name, error);
    }
  }
  if (!error && !needs_salvage) return rocksdb::Status::OK();
  return rocksdb::Status::NoSpace(
      "the store may have lost writes, and is read-only until twice its size plus up to 320 MiB "
      "is free for a salvage");
}

}  // namespace heddle
