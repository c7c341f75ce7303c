// RocksDB compacts all of levels 0 and 1 at once, and removes no file before it has written all new
// ones. These functions serve a store that lacks the space for that.
#pragma once

#include <rocksdb/db.h>

namespace heddle {

// Whether the file system has space for a copy of levels 0 and 1.
bool can_compact_level_0(rocksdb::DB& database);

// Empties level 0 in steps that each rewrite about one of its files.
rocksdb::Status compact_level_0_incrementally(rocksdb::DB& database);

}  // namespace heddle
