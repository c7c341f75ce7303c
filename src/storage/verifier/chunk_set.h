#pragma once

#include <string>
#include <vector>

#include "search/schedule/key_range.h"
#include "storage/ledger/ledger_client.h"

namespace heddle {

// Where the records of a coverage chunk lie in the key space.
struct ChunkExtent {
  ObjectId id;
  uint64_t size_bytes = 0;
  KeyRange range;
  std::vector<uint64_t> begin_path;  // As in RangeSummary.
  std::vector<uint64_t> end_path;

  void visit_fields(auto& visit) { visit(id, size_bytes, range, begin_path, end_path); }
};

// An append-only list of extents. It is kept encoded, since a run can have millions of chunks.
class ChunkSet {
 public:
  // The size, and whether it is finished. It identifies a state of one set, since that only grows.
  using Version = std::pair<size_t, bool>;

  ChunkSet();
  // Takes the result of get_bytes. Throws kCorruptData.
  explicit ChunkSet(std::string bytes);

  const std::string& get_bytes() const { return bytes_; }

  bool empty() const;
  Version get_version() const { return {bytes_.size(), is_finished()}; }
  // Returns the bytes that the set had at `version`.
  std::string copy_bytes(Version version) const;

  // As RunVerifier::mark_finished.
  void mark_finished();
  bool is_finished() const;

  // Returns the offset for get_extent.
  size_t add_extent(const ChunkExtent& extent);
  ChunkExtent get_extent(size_t offset) const;
  std::vector<ChunkExtent> get_extents() const;

 private:
  std::string bytes_;
};

// A sealed result holds a set of up to this size in place of its ID, which saves a write.
inline constexpr size_t kMaxInlineChunkSetBytes = 2'048;

// Yields the bytes of the set that an element of RunResult::chunk_set_ids names. `on_bytes` may be
// called before this returns.
void fetch_chunk_set(LedgerClient& ledger, const std::string& chunk_set_id,
                     const Callback<std::string>& on_bytes);

}  // namespace heddle
