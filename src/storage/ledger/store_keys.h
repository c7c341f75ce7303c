// The keys of one run's data in an ObjectStore: "d", the run ID, "/", a tag and a suffix.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <string>
#include <string_view>

#include "storage/ledger/object.h"

namespace heddle {

inline constexpr char kVersionKey[] = "v";
// Version 2 can hold all that version 1 can, so the first commit only replaces the number.
inline constexpr char kStoreVersion[] = "2";
// A store gets this version with its first chunk file, so that earlier releases refuse it.
inline constexpr char kChunkFileStoreVersion[] = "3";

inline constexpr char kReferenceTag = 'a';
inline constexpr char kChunkTag = 'c';
inline constexpr char kChunkMarkerTag = 'e';
inline constexpr char kChunkFileSizeTag = 'f';
inline constexpr char kLogTag = 'l';
inline constexpr char kEndTag = '~';

inline constexpr size_t kSequenceLength = 16;

inline std::string format_sequence(uint64_t sequence) { return fmt::format("{:016x}", sequence); }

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
