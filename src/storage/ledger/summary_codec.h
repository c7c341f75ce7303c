#pragma once

#include <string>
#include <string_view>

#include "search/chunk/chunk_summary.h"

namespace heddle {

std::string encode_summary(const ChunkSummary& summary);

// Reads every format version, and reuses the capacity of `summary`. Throws kCorruptData.
void decode_summary(std::string_view bytes, ChunkSummary& summary);

}  // namespace heddle
