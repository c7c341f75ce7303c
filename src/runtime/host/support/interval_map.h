#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

// Maps integers to values, by disjoint ranges. An integer outside all ranges has the value Value{}.
// Changes can be undone, newest first.
template <typename Value>
class IntervalMap {
 public:
  struct Entry {
    AddressRange range;
    Value value;
  };

  // Both functions return entries in ascending order. The second does not clip them to `range`.
  std::span<const Entry> get_entries() const { return entries_; }
  std::span<const Entry> find_entries(AddressRange range) const {
    const auto first = std::ranges::partition_point(
        entries_, [&](const Entry& entry) { return entry.range.end <= range.begin; });
    auto last = first;
    while (range.size() != 0 && last != entries_.end() && last->range.begin < range.end) ++last;
    return {first, last};
  }

  Value get_value(uint64_t key) const {
    const std::span<const Entry> entries = find_entries({key, key + 1});
    return entries.empty() ? Value{} : entries.front().value;
  }

  // `range` must not be empty.
  void set_value(AddressRange range, Value value) {
    const std::span<const Entry> old_entries = find_entries(range);
    Entry new_entries[3];
    size_t new_count = 0;
    if (!old_entries.empty() && old_entries.front().range.begin < range.begin) {
      (new_entries[new_count++] = old_entries.front()).range.end = range.begin;
    }
    if (value != Value{}) new_entries[new_count++] = {range, value};
    if (!old_entries.empty() && old_entries.back().range.end > range.end) {
      (new_entries[new_count++] = old_entries.back()).range.begin = range.end;
    }
    const size_t index = old_entries.data() - entries_.data();
    changes_.push_back({index, old_entries.size(), new_count});
    replaced_entries_.insert(replaced_entries_.end(), old_entries.begin(), old_entries.end());
    replace_entries(index, old_entries.size(), {new_entries, new_count});
  }

  size_t get_change_count() const { return changes_.size(); }

  void undo_change() {
    const auto [index, old_count, new_count] = changes_.back();
    changes_.pop_back();
    replace_entries(index, new_count, std::span(replaced_entries_).last(old_count));
    replaced_entries_.resize(replaced_entries_.size() - old_count);
  }

 private:
  struct Change {
    size_t index;
    size_t old_count;  // These entries are the last of replaced_entries_.
    size_t new_count;
  };

  void replace_entries(size_t index, size_t count, std::span<const Entry> entries) {
    const auto first = entries_.begin() + index;
    entries_.insert(entries_.erase(first, first + count), entries.begin(), entries.end());
  }

  std::vector<Entry> entries_;
  std::vector<Change> changes_;
  std::vector<Entry> replaced_entries_;
};

}  // namespace heddle::runtime
