#pragma once

#include <rocksdb/options.h>

#include <filesystem>

#include "storage/ledger/disk.h"

namespace heddle {

struct TableSalvage {
  std::filesystem::path store_path;
  std::filesystem::path work_path;  // On the same file system. It is replaced, and then removed.
  rocksdb::Options options;
  std::function<void(const rocksdb::Status&)> check_status;  // Throws as a DiskReader does.
};

// Calls `salvage` with each table file and write-ahead log of a store, newest first. It needs no
// MANIFEST, and changes no file of the store.
void salvage_tables(const TableSalvage& context, const std::function<void(DiskReader&)>& salvage);

}  // namespace heddle
