#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "search/chunk/chunk.h"
#include "search/schedule/record.h"

namespace heddle {

// Encodes the walk of one range as consecutive chunks. It does no I/O.
//
// Add, once each and in key order, every record that the walk visits by
// TreeLimits::get_pass_filter: first the proper ancestors of `begin_key` that the seek passes, then
// all records in the range, those with fewer preemptions than the pass included. A diverged or
// blocked record stands for its subtree. The builder repeats the ancestors in later chunks itself.
// Storage nodes refuse a chunk that omits a record of its range.
//
// For ChunkKind::kSample, add one record for each sample index from `begin_key` on.
class ChunkBuilder {
 public:
  ChunkBuilder(ChunkScope scope, Prefix begin_key);
  ChunkBuilder(ChunkBuilder&&) noexcept;
  ChunkBuilder& operator=(ChunkBuilder&&) noexcept;
  ~ChunkBuilder();

  // Returns false, and adds nothing, if storage nodes would refuse the chunk or its summary as too
  // large. A blocked record with a short cause always fits after its ancestors.
  bool add_record(const Record& record, std::string_view output = {}, bool is_reused = false);
  // Makes room in a chunk that has only ancestors of its begin key.
  void remove_ancestor_outputs();

  // The number of add_record calls since the last chunk.
  uint32_t get_record_count() const;

  // Whether the chunk has reached its target size.
  bool is_full() const;

  // Returns the chunk that ends at `end_key`, and starts the next one there. `end_key` is above the
  // last added record and at most the next key that the walk would visit.
  std::string finish_chunk(const Prefix& end_key, const ChunkStatistics& statistics = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace heddle
