#pragma once

#include <filesystem>

#include "storage/metadata/memory_metadata_store.h"

namespace heddle {

// Returns a database that keeps its keys without a lease in the file `path`, which each commit
// replaces durably. The caller excludes other processes. Throws kCorruptData for a damaged file.
MetadataDatabase open_metadata_file(EventLoop& loop, const std::filesystem::path& path);

}  // namespace heddle
