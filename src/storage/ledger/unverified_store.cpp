#include "storage/ledger/unverified_store.h"

#include <rocksdb/sst_file_reader.h>

#include <fstream>
#include <set>

#include "proto/storage.pb.h"
#include "storage/ledger/catalog_record.h"

namespace heddle {
namespace {

// Whether a salvage would replace `stored_value` by `table_value`. A difference does not suffice,
// since the files of an interrupted flush or compaction have outdated values.
bool supersedes_value(const rocksdb::Slice& key, const rocksdb::Slice& table_value,
                      const std::string& stored_value) {
  const auto parse_values = [&](auto& table_message, auto& stored_message) {
    return table_message.ParseFromString(table_value.ToString()) &&
           stored_message.ParseFromString(stored_value);
  };
  if (key.starts_with("k")) {
    v1::CatalogRecord table_record;
    v1::CatalogRecord stored_record;
    return parse_values(table_record, stored_record) &&
           get_record_version(table_record) > get_record_version(stored_record);
  }
  v1::StoredRunState table_run;
  v1::StoredRunState stored_run;
  return key.starts_with("r") && parse_values(table_run, stored_run) && table_run.is_deleted() &&
         !stored_run.is_deleted();
}

// A table file that does not open is taken for the output of an interrupted flush or compaction.
bool has_lost_write(rocksdb::DB& reader, const std::filesystem::path& table_path) {
  rocksdb::SstFileReader table(reader.GetOptions());
  if (!table.Open(table_path).ok()) return false;
  const rocksdb::ReadOptions options;  // The iterator keeps a reference.
  const std::unique_ptr<rocksdb::Iterator> entry(table.NewIterator(options));
  std::string value;
  for (entry->SeekToFirst(); entry->Valid(); entry->Next()) {
    if (!reader.Get(options, entry->key(), &value).ok() ||
        supersedes_value(entry->key(), entry->value(), value)) {
      return true;
    }
  }
  return !entry->status().ok();
}

}  // namespace

uint64_t measure_uncompressed_bytes(rocksdb::DB& reader) {
  uint64_t byte_count = 0;
  for (const auto& file : std::filesystem::directory_iterator(reader.GetName())) {
    rocksdb::SstFileReader table(reader.GetOptions());
    if (file.path().extension() == ".sst" && table.Open(file.path()).ok()) {
      const auto properties = table.GetTableProperties();
      byte_count += properties->raw_key_size + properties->raw_value_size;
    } else if (file.is_regular_file()) {
      byte_count += file.file_size();
    }
  }
  return byte_count;
}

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
    if (is_dropped_table && has_lost_write(reader, file.path())) needs_salvage = true;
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
