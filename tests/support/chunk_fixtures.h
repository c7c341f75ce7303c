// Builds chunks from a list of records, without the explorer.
#pragma once

#include <random>
#include <string>
#include <vector>

#include "search/chunk/chunk.h"
#include "search/schedule/record.h"

namespace heddle {

// Returns the records of `tree`, which is in key order, that a chunk of `range` must hold.
std::vector<Record> select_chunk_records(const std::vector<Record>& tree, const ChunkScope& scope,
                                         const KeyRange& range);

// A record with a finding gets its formatted prefix as output. `cpu_time_us` can make the IDs of
// otherwise equal chunks differ.
std::string build_chunk(const std::vector<Record>& records, const ChunkScope& scope,
                        const KeyRange& range = {}, uint64_t cpu_time_us = 0);

std::vector<Record> decode_chunk_records(std::string_view chunk_bytes);

// Returns the prefix of a random record, its successor key or the end of its subtree.
Prefix draw_key(const std::vector<Record>& tree, std::mt19937& random);

}  // namespace heddle
