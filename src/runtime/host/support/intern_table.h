// Immutable objects that are defined by their encoding. Equal encodings share one object.
#pragma once

#include <tsl/robin_map.h>

#include <memory>
#include <span>
#include <vector>

#include "runtime/host/support/content_hash.h"

namespace heddle::runtime {

// An encoding has no host address, so it means the same in every process of a program.
struct Encoding {
  explicit Encoding(std::span<const uint64_t> words)
      : words(words), hash(hash_content(words.data(), words.size_bytes())) {}

  std::span<const uint64_t> words;
  ContentHash hash;
};

template <typename Object>
class InternTable {
 public:
  using Pointer = std::shared_ptr<const Object>;

  // Returns null if no object has `hash`.
  Pointer find_object(const ContentHash& hash) const {
    const auto entry = objects_.find(hash);
    return entry != objects_.end() ? entry->second : nullptr;
  }

  // `arguments` follow the encoding in the call of the constructor.
  Pointer intern_object(const Encoding& encoding, const auto&... arguments) {
    Pointer& object = objects_[encoding.hash];
    if (object == nullptr) object = std::make_shared<Object>(encoding, arguments...);
    return object;
  }

  void erase_unused_objects() {
    for (auto entry = objects_.begin(); entry != objects_.end();) {
      entry = entry->second.use_count() == 1 ? objects_.erase(entry) : std::next(entry);
    }
  }

  void for_each_object(auto visit) const {
    for (const auto& [hash, object] : objects_) visit(*object);
  }

 private:
  struct Hasher {
    size_t operator()(const ContentHash& hash) const { return hash.low; }
  };

  tsl::robin_map<ContentHash, Pointer, Hasher> objects_;
};

}  // namespace heddle::runtime
