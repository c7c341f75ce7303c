// Keys, half-open key ranges and sets of them. A key is any Prefix: it need not name a schedule,
// and only encode_key, not format_prefix, can represent every key.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "search/schedule/prefix.h"

namespace heddle {

// The key after all schedules.
Prefix get_end_key();

// The lowest key above `key`.
Prefix get_successor_key(Prefix key);

// The lowest key above `prefix` and all its descendants.
Prefix get_subtree_end_key(Prefix prefix);

// Whether `ancestor` is a leading part of `key` and shorter than it.
bool is_proper_ancestor(const Prefix& ancestor, const Prefix& key);

// Sampling runs number their schedules. These keys ascend with the index, which is below 2^32.
Prefix make_sample_key(uint32_t sample_index);
// The lowest index whose key is at least `key`; 2^32 if there is none.
uint64_t get_sample_index(const Prefix& key);

// The binary form of a key, for messages. decode_key throws kCorruptData.
std::string encode_key(const Prefix& key);
Prefix decode_key(std::string_view bytes);

// The keys from `begin` up to, but not including, `end`. The default is the whole key space.
struct KeyRange {
  Prefix begin;
  Prefix end = get_end_key();

  bool empty() const { return begin >= end; }
  bool contains(const Prefix& key) const { return begin <= key && key < end; }
  bool operator==(const KeyRange&) const = default;
  void visit_fields(auto& visit) { visit(begin, end); }
};

KeyRange get_subtree_range(const Prefix& prefix);

// The result may be empty.
KeyRange intersect_ranges(const KeyRange& left, const KeyRange& right);

// A set of keys. Returned ranges are maximal, non-empty and in key order.
class RangeSet {
 public:
  void insert(const KeyRange& range);
  void erase(const KeyRange& range);
  bool empty() const { return ends_by_begin_.empty(); }
  bool contains(const Prefix& key) const;
  bool contains(const KeyRange& range) const;

  // The parts of `range` that are in the set.
  std::vector<KeyRange> get_ranges(const KeyRange& range = {}) const;
  // The parts of `range` that are not in the set.
  std::vector<KeyRange> get_gaps(const KeyRange& range = {}) const;

  bool operator==(const RangeSet&) const = default;

 private:
  using RangeMap = std::map<Prefix, Prefix>;

  // The first range whose end is above `key`.
  RangeMap::const_iterator find_range(const Prefix& key) const;

  RangeMap ends_by_begin_;
};

}  // namespace heddle
