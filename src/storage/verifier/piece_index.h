#pragma once

#include <map>
#include <vector>

#include "storage/verifier/chunk_set.h"

namespace heddle {

// Tells which chunk counts for each covered key of one pass. The consecutive chunks of a lease
// share one map entry, so most pieces cost 8 bytes and no allocation.
class PieceIndex {
 public:
  struct Piece {
    KeyRange range;
    size_t extent_offset = 0;
  };

  // Adds `range`, which is a part of the extent at `extent_offset` and overlaps no piece.
  void add_piece(const KeyRange& range, size_t extent_offset);
  // As add_piece, for the whole range of an extent. Returns whether it extends the pieces that end
  // at range.begin.
  bool add_whole_extent(const KeyRange& range, size_t extent_offset);

  // Returns the parts of the pieces that are in `range`, in key order.
  std::vector<Piece> find_pieces(const KeyRange& range, const ChunkSet& chunk_set) const;

 private:
  // Adjacent pieces. All but the first are whole extents.
  struct Sequence {
    Prefix begin;
    std::vector<size_t> extent_offsets;
  };

  std::map<Prefix, Sequence> sequences_by_end_;
};

}  // namespace heddle
