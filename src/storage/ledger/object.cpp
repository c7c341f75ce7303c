#include "storage/ledger/object.h"

#include <charconv>

#include "base/hash.h"
#include "search/chunk/chunk.h"

namespace heddle {

ObjectKey parse_object_key(std::string_view id) {
  constexpr size_t kWordDigitCount = 16;
  ObjectKey key;
  for (uint64_t* word : {&key.first, &key.second}) {
    const std::string_view digits = id.substr(0, kWordDigitCount);
    std::from_chars(digits.begin(), digits.end(), *word, 16);
    id.remove_prefix(digits.size());
  }
  return key;
}

// The index starts with a hash that binds the block IDs to the artifact ID.
std::string encode_block_index(const ObjectId& artifact_id,
                               const std::vector<ObjectId>& block_ids) {
  std::string ids;
  for (const ObjectId& id : block_ids) ids += id;
  return compute_content_hash(artifact_id + ids) + ids;
}

std::vector<ObjectId> decode_block_index(std::string_view content) {
  std::vector<ObjectId> block_ids;
  for (size_t offset = kObjectIdLength; offset < content.size(); offset += kObjectIdLength) {
    block_ids.emplace_back(content.substr(offset, kObjectIdLength));
  }
  return block_ids;
}

bool is_object_intact(ObjectKind kind, const ObjectId& id, std::string_view content) {
  switch (kind) {
    case ObjectKind::kChunk:
      return content.size() <= kMaxChunkBytes && compute_content_hash(content) == id;
    case ObjectKind::kBlock:
      return content.size() <= kBlockBytes && compute_content_hash(content) == id;
    case ObjectKind::kBlockIndex:
      return content.size() > kObjectIdLength && content.size() <= kMaxChunkBytes &&
             encode_block_index(id, decode_block_index(content)) == content;
  }
  return false;
}

}  // namespace heddle
