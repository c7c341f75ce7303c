#include "search/schedule/key_range.h"

#include <algorithm>

#include "search/schedule/binary_codec.h"

namespace heddle {

Prefix get_end_key() { return {{0, Choice::get_end()}}; }

Prefix get_successor_key(Prefix key) {
  key.push_back({UINT32_MAX, 0});
  return key;
}

Prefix get_subtree_end_key(Prefix prefix) {
  if (prefix.empty()) return get_end_key();
  prefix.back().choice = prefix.back().choice.get_successor();
  return prefix;
}

bool is_proper_ancestor(const Prefix& ancestor, const Prefix& key) {
  return ancestor.size() < key.size() && std::equal(ancestor.begin(), ancestor.end(), key.begin());
}

Prefix make_sample_key(uint32_t sample_index) { return {{UINT32_MAX - sample_index, 0}}; }

uint64_t get_sample_index(const Prefix& key) {
  if (key.empty()) return 0;
  const uint32_t index = UINT32_MAX - key.front().step;
  return uint64_t{index} + (key == make_sample_key(index) ? 0 : 1);
}

std::string encode_key(const Prefix& key) { return encode_fields(key); }

Prefix decode_key(std::string_view bytes) { return decode_fields<Prefix>(bytes); }

KeyRange get_subtree_range(const Prefix& prefix) { return {prefix, get_subtree_end_key(prefix)}; }

KeyRange intersect_ranges(const KeyRange& left, const KeyRange& right) {
  return {std::max(left.begin, right.begin), std::min(left.end, right.end)};
}

RangeSet::RangeMap::const_iterator RangeSet::find_range(const Prefix& key) const {
  const auto next = ends_by_begin_.upper_bound(key);
  return next != ends_by_begin_.begin() && std::prev(next)->second > key ? std::prev(next) : next;
}

void RangeSet::insert(const KeyRange& range) {
  if (range.empty()) return;
  auto next = ends_by_begin_.upper_bound(range.begin);
  const bool extends_previous =
      next != ends_by_begin_.begin() && std::prev(next)->second >= range.begin;
  const auto merged = extends_previous ? std::prev(next)
                                       : ends_by_begin_.emplace_hint(next, range.begin, range.end);
  if (merged->second < range.end) merged->second = range.end;
  while (next != ends_by_begin_.end() && next->first <= merged->second) {
    if (merged->second < next->second) merged->second = std::move(next->second);
    next = ends_by_begin_.erase(next);
  }
}

void RangeSet::erase(const KeyRange& range) {
  if (range.empty()) return;
  auto next = find_range(range.begin);
  while (next != ends_by_begin_.end() && next->first < range.end) {
    const auto [begin, end] = *next;
    next = ends_by_begin_.erase(next);
    if (begin < range.begin) ends_by_begin_.emplace(begin, range.begin);
    if (range.end < end) ends_by_begin_.emplace(range.end, end);
  }
}

bool RangeSet::contains(const Prefix& key) const {
  const auto found = find_range(key);
  return found != ends_by_begin_.end() && found->first <= key;
}

bool RangeSet::contains(const KeyRange& range) const {
  const auto found = find_range(range.begin);
  return range.empty() || (found != ends_by_begin_.end() && found->first <= range.begin &&
                           range.end <= found->second);
}

std::vector<KeyRange> RangeSet::get_ranges(const KeyRange& range) const {
  std::vector<KeyRange> ranges;
  if (range.empty()) return ranges;
  for (auto next = find_range(range.begin); next != ends_by_begin_.end() && next->first < range.end;
       ++next) {
    ranges.push_back({std::max(range.begin, next->first), std::min(range.end, next->second)});
  }
  return ranges;
}

std::vector<KeyRange> RangeSet::get_gaps(const KeyRange& range) const {
  std::vector<KeyRange> gaps;
  Prefix cursor = range.begin;
  for (KeyRange& member : get_ranges(range)) {
    if (cursor < member.begin) gaps.push_back({cursor, member.begin});
    cursor = std::move(member.end);
  }
  if (cursor < range.end) gaps.push_back({cursor, range.end});
  return gaps;
}

}  // namespace heddle
