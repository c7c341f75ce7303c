// Sets of addresses, as lists of disjoint ranges in ascending order.
#pragma once

#include <algorithm>
#include <span>
#include <vector>
#include "runtime/host/support/undo_log.h"

namespace heddle::runtime {

using RangeList = std::vector<AddressRange>;
using RangeSpan = std::span<const AddressRange>;

// `ranges` may be in any order, and may overlap or be empty.
inline RangeList merge_ranges(RangeList ranges) {
  std::ranges::sort(ranges, {}, &AddressRange::begin);
  RangeList merged;
  for (const AddressRange& range : ranges) {
    if (!merged.empty() && range.begin <= merged.back().end) {
      merged.back().end = std::max(merged.back().end, range.end);
    } else if (range.size() != 0) {
      merged.push_back(range);
    }
  }
  return merged;
}

// Returns the members of `ranges` that overlap `addresses`, without clipping them.
inline RangeSpan find_overlapping_ranges(RangeSpan ranges, AddressRange addresses) {
  const auto first = std::ranges::partition_point(
      ranges, [&](const AddressRange& range) { return range.end <= addresses.begin; });
  auto last = first;
  while (last != ranges.end() && last->begin < addresses.end) ++last;
  return {first, last};
}

inline bool contains_address(RangeSpan ranges, uint64_t address) {
  return !find_overlapping_ranges(ranges, {address, address + 1}).empty();
}

inline RangeList subtract_ranges(RangeSpan ranges, RangeSpan excluded) {
  RangeList result;
  for (AddressRange rest : ranges) {
    for (const AddressRange& hole : find_overlapping_ranges(excluded, rest)) {
      if (rest.begin < hole.begin) result.push_back({rest.begin, hole.begin});
      rest.begin = hole.end;
    }
    if (rest.begin < rest.end) result.push_back(rest);
  }
  return result;
}

// The copy lasts until a rollback of `undo_log` to an earlier position.
inline RangeSpan store_ranges(RangeSpan ranges, UndoLog& undo_log) {
  auto* copy = undo_log.allocate<AddressRange>(ranges.size());
  std::ranges::copy(ranges, copy);
  return {copy, ranges.size()};
}

}  // namespace heddle::runtime
