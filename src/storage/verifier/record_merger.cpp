#include "storage/verifier/record_merger.h"

#include <algorithm>
#include <unordered_set>

namespace heddle {

std::vector<RecordSource> plan_sources(const ChunkSet& chunk_set) {
  const std::vector<ChunkExtent> extents = chunk_set.get_extents();
  std::vector<RecordSource> sources;
  std::unordered_set<uint64_t> supplied_hashes;
  for (const ChunkExtent& extent : extents) {
    sources.push_back({extent.id, extent.size_bytes, extent.range});
    // An ancestor of the end key is in the range unless it is an ancestor of the begin key too.
    supplied_hashes.insert(std::ranges::mismatch(extent.end_path, extent.begin_path).in1,
                           extent.end_path.end());
  }
  for (const ChunkExtent& extent : extents) {
    Prefix ancestor;
    for (const uint64_t hash : extent.begin_path) {
      if (supplied_hashes.insert(hash).second) {
        sources.push_back({extent.id, extent.size_bytes, {ancestor, get_successor_key(ancestor)}});
      }
      ancestor.push_back(extent.range.begin.at(ancestor.size()));
    }
  }
  std::ranges::stable_sort(sources, [](const RecordSource& left, const RecordSource& right) {
    return left.range.begin < right.range.begin;
  });
  return sources;
}

void RecordMerger::add_source(const KeyRange& range, std::string_view chunk_bytes) {
  merge_until(range.begin);
  OpenSource source{std::make_unique<ChunkReader>(chunk_bytes), range.end};
  do {
    if (!source.read_record()) return;
  } while (source.reader->get_record().prefix < range.begin);
  sources_.push_back(std::move(source));
}

void RecordMerger::merge_until(const Prefix& end_key) {
  while (!sources_.empty()) {
    copies_.assign(1, &sources_.front().reader->get_record());
    for (size_t index = 1; index < sources_.size(); ++index) {
      const EncodedRecord& record = sources_[index].reader->get_record();
      const std::strong_ordering order = record.prefix <=> copies_.front()->prefix;
      if (std::is_lt(order)) copies_.clear();
      if (std::is_lteq(order)) copies_.push_back(&record);
    }
    if (copies_.front()->prefix >= end_key) return;
    sink_.add_copies(copies_);
    // copies_ is in the order of sources_.
    for (auto source = sources_.end(); !copies_.empty();) {
      if (&(--source)->reader->get_record() != copies_.back()) continue;
      copies_.pop_back();
      if (!source->read_record()) source = sources_.erase(source);
    }
  }
}

}  // namespace heddle
