// The immutable objects that storage nodes hold.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "storage/ledger/ledger_client.h"

namespace heddle {

inline constexpr size_t kObjectIdLength = 64;
inline constexpr size_t kBlockBytes = size_t{1} << 20;

// The values are stored.
enum class ObjectKind : uint32_t {
  kChunk = 0,
  kBlock = 1,       // A part of an artifact, or a whole artifact of at most kBlockBytes.
  kBlockIndex = 2,  // The block IDs of a larger artifact. It has the ID of the artifact.
};

// The leading 128 bits of an ID, for large sets.
using ObjectKey = std::pair<uint64_t, uint64_t>;
ObjectKey parse_object_key(std::string_view id);

std::string encode_block_index(const ObjectId& artifact_id, const std::vector<ObjectId>& block_ids);
// `content` must be intact.
std::vector<ObjectId> decode_block_index(std::string_view content);

// Whether `content` is within its kind's size limit and matches `id`.
bool is_object_intact(ObjectKind kind, const ObjectId& id, std::string_view content);

}  // namespace heddle
