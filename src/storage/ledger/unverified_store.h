// Serves a store that may have lost writes, on a disk that lacks the space for a salvage.
#pragma once

#include <rocksdb/db.h>

#include <filesystem>

namespace heddle {

// The size of the store of `reader` without compression, including the dropped table files.
uint64_t measure_uncompressed_bytes(rocksdb::DB& reader);

// Replaces `kept_path` by hard links to the files that opening the store for writing would remove.
// Returns NoSpace if the store must stay read-only: the links do not fit, or a salvage could
// recover a table file. `reader` is the store, opened read-only.
rocksdb::Status keep_discardable_files(rocksdb::DB& reader, const std::filesystem::path& kept_path);

}  // namespace heddle
