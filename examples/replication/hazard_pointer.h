// A pointer that one writer replaces while readers use it, reclaimed by hazard pointers (Michael,
// 2004).
#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

#include "replication/seeded_bug.h"

namespace replication {

template <typename Value>
class HazardProtectedPointer {
 public:
  HazardProtectedPointer(std::unique_ptr<Value> value, size_t reader_count)
      : current_(value.release()), hazards_(reader_count) {}
  ~HazardProtectedPointer() { delete current_.load(std::memory_order_relaxed); }

  // The result is valid until release_value(reader).
  const Value& protect_value(size_t reader) {
    const Value* value = current_.load();
    for (int attempt = 0;; ++attempt) {
      hazards_[reader].store(value);
      if (kSeededBug == SeededBug::kUnvalidatedHazard && attempt > 0) return *value;
      const Value* latest_value = current_.load();
      if (latest_value == value) return *value;
      value = latest_value;
    }
  }

  void release_value(size_t reader) { hazards_[reader].store(nullptr, std::memory_order_release); }

  // Publishes `value` and deletes each earlier value that no reader protects.
  void replace_value(std::unique_ptr<Value> value) {
    retired_.emplace_back(current_.exchange(value.release()));
    std::vector<const Value*> protected_values;
    protected_values.reserve(hazards_.size());
    for (const auto& hazard : hazards_) protected_values.push_back(hazard.load());
    std::erase_if(retired_, [&](const auto& retired_value) {
      return std::count(protected_values.begin(), protected_values.end(), retired_value.get()) == 0;
    });
  }

  // For the writer only.
  size_t get_retired_count() const { return retired_.size(); }

 private:
  std::atomic<Value*> current_;
  std::vector<std::atomic<const Value*>> hazards_;
  std::vector<std::unique_ptr<Value>> retired_;
};

}  // namespace replication
