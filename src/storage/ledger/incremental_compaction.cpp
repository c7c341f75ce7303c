#include "storage/ledger/incremental_compaction.h"

#include <algorithm>
#include <filesystem>

namespace heddle {
namespace {

// The files of level 0 are ordered from the newest to the oldest.
rocksdb::LevelMetaData get_level(rocksdb::DB& database, int level) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  return metadata.levels.at(level);
}

uint64_t get_available_bytes(const rocksdb::DB& database) {
  return std::filesystem::space(database.GetName()).available;
}

// RocksDB adds the files of `output_level` that overlap `file_names`.
rocksdb::Status compact_files(rocksdb::DB& database, const std::vector<std::string>& file_names,
                              int output_level) {
  rocksdb::CompactionOptions options;
  options.compression = database.GetOptions().compression;
  if (output_level > 0)
    options.output_file_size_limit = database.GetOptions().target_file_size_base;
  return database.CompactFiles(options, file_names, output_level);
}

// This frees recent data even if an older file exceeds the free space.
rocksdb::Status merge_newest_files(rocksdb::DB& database) {
  uint64_t remaining_bytes = get_available_bytes(database) / 4 * 3;  // Writes continue meanwhile.
  std::vector<std::string> file_names;
  for (const rocksdb::SstFileMetaData& file : get_level(database, 0).files) {
    if (file.size > remaining_bytes) break;
    remaining_bytes -= file.size;
    file_names.push_back(file.name);
  }
  return file_names.size() > 1 ? compact_files(database, file_names, 0) : rocksdb::Status::OK();
}

uint64_t count_overlapping_bytes(const rocksdb::LevelMetaData& level,
                                 const rocksdb::SstFileMetaData& file) {
  uint64_t byte_count = 0;
  for (const rocksdb::SstFileMetaData& other : level.files) {
    if (other.smallestkey <= file.largestkey && file.smallestkey <= other.largestkey) {
      byte_count += other.size;
    }
  }
  return byte_count;
}

// Moves single files down until the levels from 1 on are within their target sizes.
rocksdb::Status compact_oversized_levels(rocksdb::DB& database) {
  const rocksdb::Options options = database.GetOptions();
  uint64_t target_bytes = options.max_bytes_for_level_base;
  rocksdb::Status status;
  for (int index = 1; status.ok() && index + 1 < options.num_levels;) {
    const rocksdb::LevelMetaData level = get_level(database, index);
    if (level.size <= target_bytes) {
      target_bytes *= static_cast<uint64_t>(options.max_bytes_for_level_multiplier);
      ++index;
      continue;
    }
    const rocksdb::LevelMetaData next_level = get_level(database, index + 1);
    const auto file = std::ranges::min_element(level.files, {}, [&](const auto& candidate) {
      return count_overlapping_bytes(next_level, candidate);
    });
    status = compact_files(database, {file->name}, index + 1);
  }
  return status;
}

}  // namespace

bool can_compact_level_0(rocksdb::DB& database) {
  return get_level(database, 0).size + get_level(database, 1).size <= get_available_bytes(database);
}

rocksdb::Status compact_level_0_incrementally(rocksdb::DB& database) {
  rocksdb::Status status = merge_newest_files(database);
  if (status.ok()) status = compact_oversized_levels(database);
  std::vector<rocksdb::SstFileMetaData> files = get_level(database, 0).files;
  // A file must not move below an older one.
  while (status.ok() && !files.empty()) {
    // A file that exceeds the free space can fit only with the deletions in the newer files.
    const size_t remaining_count =
        files.back().size > get_available_bytes(database) ? 0 : files.size() - 1;
    std::vector<std::string> file_names;
    for (; files.size() > remaining_count; files.pop_back())
      file_names.push_back(files.back().name);
    status = compact_files(database, file_names, 1);
    if (status.ok()) status = compact_oversized_levels(database);
  }
  return status;
}

}  // namespace heddle
