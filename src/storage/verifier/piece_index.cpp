#include "storage/verifier/piece_index.h"

#include <algorithm>

namespace heddle {

void PieceIndex::add_piece(const KeyRange& range, size_t extent_offset) {
  sequences_by_end_.emplace(range.end, Sequence{range.begin, {extent_offset}});
}

bool PieceIndex::add_whole_extent(const KeyRange& range, size_t extent_offset) {
  auto position = sequences_by_end_.find(range.begin);
  if (position == sequences_by_end_.end()) {
    add_piece(range, extent_offset);
    return false;
  }
  auto node = sequences_by_end_.extract(position++);
  node.key() = range.end;
  node.mapped().extent_offsets.push_back(extent_offset);
  sequences_by_end_.insert(position, std::move(node));
  return true;
}

std::vector<PieceIndex::Piece> PieceIndex::find_pieces(const KeyRange& range,
                                                       const ChunkSet& chunk_set) const {
  const auto get_begin_key = [&](size_t offset) {
    return chunk_set.get_extent(offset).range.begin;
  };
  std::vector<Piece> pieces;
  for (auto entry = sequences_by_end_.upper_bound(range.begin);
       entry != sequences_by_end_.end() && entry->second.begin < range.end; ++entry) {
    const std::vector<size_t>& offsets = entry->second.extent_offsets;
    KeyRange remainder = intersect_ranges({entry->second.begin, entry->first}, range);
    auto next = std::partition_point(offsets.begin() + 1, offsets.end(), [&](size_t offset) {
      return get_begin_key(offset) <= remainder.begin;
    });
    while (!remainder.empty()) {
      Piece piece{remainder, *std::prev(next)};
      if (next != offsets.end()) piece.range.end = std::min(remainder.end, get_begin_key(*next++));
      remainder.begin = piece.range.end;
      pieces.push_back(std::move(piece));
    }
  }
  return pieces;
}

}  // namespace heddle
