// The keys of one run's data in an ObjectStore: "d", the run ID, "/", a tag and a suffix.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "storage/ledger/object.h"

namespace heddle {

inline constexpr char kReferenceTag = 'a';
inline constexpr char kChunkTag = 'c';
inline constexpr char kChunkMarkerTag = 'e';
inline constexpr char kLogTag = 'l';
inline constexpr char kEndTag = '~';

inline std::string make_run_key(const std::string& run_id, char tag, std::string_view suffix = {}) {
  return ("d" + run_id + "/" + tag).append(suffix);
}

struct RunKey {
  std::string run_id;
  char tag = 0;  // 0 if the key does not belong to a run.
};

inline RunKey parse_run_key(std::string_view key) {
  const size_t slash = key.find('/');
  if (!key.starts_with('d') || slash >= key.size() - 1) return {};
  return {std::string(key.substr(1, slash - 1)), key[slash + 1]};
}

// The key of a chunk, a block or a reference ends with the object's ID.
inline ObjectId get_key_object_id(std::string_view key) {
  return ObjectId(key.substr(key.size() - std::min(key.size(), kObjectIdLength)));
}

}  // namespace heddle
