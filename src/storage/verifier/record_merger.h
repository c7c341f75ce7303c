// Merges the chunks of all passes of one program into one sequence in key order. Only the chunks
// whose ranges contain the current key are in memory.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "search/chunk/chunk_reader.h"
#include "storage/verifier/chunk_set.h"
#include "storage/verifier/record_sink.h"

namespace heddle {

// The records of one chunk in one key range.
struct RecordSource {
  ObjectId chunk_id;
  uint64_t size_bytes = 0;
  KeyRange range;
};

// Returns sources, sorted by begin key, that contain every distinct record of `chunk_set`. An
// ancestor below its chunk's range gets a source of its own, unless an equal copy has one.
std::vector<RecordSource> plan_sources(const ChunkSet& chunk_set);

class RecordMerger {
 public:
  explicit RecordMerger(RecordSink& sink) : sink_(sink) {}

  // Takes the sources in the order of plan_sources.
  void add_source(const KeyRange& range, std::string_view chunk_bytes);
  void finish_merge() { merge_until(get_end_key()); }

 private:
  struct OpenSource {
    std::unique_ptr<ChunkReader> reader;
    Prefix end_key;

    // Returns false if the source has no further record.
    bool read_record() const {
      return reader->read_record() && reader->get_record().prefix < end_key;
    }
  };

  void merge_until(const Prefix& end_key);

  RecordSink& sink_;
  std::vector<OpenSource> sources_;
  std::vector<const EncodedRecord*> copies_;
};

}  // namespace heddle
