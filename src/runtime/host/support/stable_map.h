#pragma once

#include <tsl/robin_map.h>

#include <memory>

#include "runtime/host/support/hash.h"

namespace heddle::runtime {

// A hash table whose values keep their addresses, as the undo log requires. Unlike that of
// tsl::robin_map, its operator[] is inlined for an existing key.
template <typename Value, typename Key = uint64_t, typename Hash = AddressHash>
class StableMap {
 public:
  // Returns null if `key` is absent.
  [[gnu::flatten]] Value* find_value(const Key& key) const {
    const auto entry = values_.find(key);
    return entry != values_.end() ? entry->second.get() : nullptr;
  }

  // A new value is value-initialized.
  [[gnu::always_inline]] Value& operator[](const Key& key) {
    Value* value = find_value(key);
    return value != nullptr ? *value : add_value(key);
  }

  size_t size() const { return values_.size(); }
  void clear() { values_.clear(); }

 private:
  [[gnu::noinline]] Value& add_value(const Key& key) {
    return *values_.emplace(key, std::make_unique<Value>()).first->second;
  }

  tsl::robin_map<Key, std::unique_ptr<Value>, Hash> values_;
};

}  // namespace heddle::runtime
