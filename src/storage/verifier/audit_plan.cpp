#include "storage/verifier/audit_plan.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>

#include "base/hash.h"
#include "search/schedule/binary_codec.h"

namespace heddle {
namespace {

const Prefix& get_begin_key(const RecordSource& source) { return source.range.begin; }

// Adds the keys that divide `sources` into parts of at least `segment_bytes`.
void add_division_keys(std::span<const RecordSource> sources, uint64_t segment_bytes,
                       std::set<Prefix>& keys) {
  uint64_t remaining_bytes = 0;
  for (const RecordSource& source : sources) remaining_bytes += source.size_bytes;
  uint64_t part_bytes = 0;
  for (const RecordSource& source : sources) {
    if (remaining_bytes < segment_bytes) return;
    if (part_bytes >= segment_bytes) {
      keys.insert(source.range.begin);
      part_bytes = 0;
    }
    part_bytes += source.size_bytes;
    remaining_bytes -= source.size_bytes;
  }
}

std::set<Prefix> choose_begin_keys(const std::vector<RecordSource>& sources,
                                   const std::vector<Prefix>& begin_keys, uint64_t segment_bytes) {
  std::set<Prefix> keys(begin_keys.begin(), begin_keys.end());
  keys.emplace();
  auto first = sources.begin();
  for (const Prefix& key : begin_keys) {
    const auto last = std::ranges::lower_bound(first, sources.end(), key, {}, get_begin_key);
    add_division_keys({std::exchange(first, last), last}, segment_bytes, keys);
  }
  add_division_keys({first, sources.end()}, segment_bytes, keys);
  return keys;
}

using SourcesByKey = std::map<Prefix, std::vector<RecordSource>>;

// Returns the sources of each proper ancestor of `keys`, restricted to that ancestor.
SourcesByKey find_ancestor_sources(const std::vector<RecordSource>& sources,
                                   const std::set<Prefix>& keys) {
  SourcesByKey sources_by_ancestor;
  for (Prefix key : keys) {
    while (!key.empty()) {
      key.pop_back();
      sources_by_ancestor[key];
    }
  }
  for (const RecordSource& source : sources) {
    for (auto entry = sources_by_ancestor.lower_bound(source.range.begin);
         entry != sources_by_ancestor.end() && entry->first < source.range.end; ++entry) {
      entry->second.push_back(
          {source.chunk_id, source.size_bytes, {entry->first, get_successor_key(entry->first)}});
    }
  }
  return sources_by_ancestor;
}

}  // namespace

std::vector<AuditSegment> plan_segments(const ChunkSet& chunk_set,
                                        const std::vector<Prefix>& begin_keys,
                                        uint64_t segment_bytes) {
  const std::vector<RecordSource> sources = plan_sources(chunk_set);
  const std::set<Prefix> keys = choose_begin_keys(sources, begin_keys, segment_bytes);
  const SourcesByKey sources_by_ancestor = find_ancestor_sources(sources, keys);
  std::vector<AuditSegment> segments;
  for (const Prefix& key : keys) {
    if (!segments.empty()) segments.back().range.end = key;
    AuditSegment& segment = segments.emplace_back(AuditSegment{{key}});
    for (Prefix ancestor; ancestor.size() < key.size(); ancestor.push_back(key[ancestor.size()])) {
      std::ranges::copy(sources_by_ancestor.at(ancestor), std::back_inserter(segment.sources));
    }
  }
  auto first = segments.begin();
  for (const RecordSource& source : sources) {
    while (first->range.end <= source.range.begin) ++first;
    for (auto segment = first; segment != segments.end() && segment->range.begin < source.range.end;
         ++segment) {
      segment->sources.push_back(
          {source.chunk_id, source.size_bytes, intersect_ranges(source.range, segment->range)});
    }
  }
  return segments;
}

std::string compute_segment_digest(const AuditSegment& segment) {
  std::string bytes = encode_fields(segment.range);
  for (const RecordSource& source : segment.sources) {
    BinaryWriter{bytes}(source.chunk_id, source.range);
  }
  return compute_content_hash(bytes);
}

}  // namespace heddle
