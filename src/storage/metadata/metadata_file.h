#pragma once

#include <filesystem>

#include "storage/metadata/metadata_store.h"

namespace heddle {

// Reads the file in which releases up to commit 27a20d6 kept the runs of a data directory. Returns
// no entries if it does not exist. Throws kCorruptData if it is damaged.
MetadataEntries read_metadata_file(const std::filesystem::path& path);

}  // namespace heddle
