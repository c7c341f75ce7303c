#pragma once

#include <span>

#include "search/chunk/encoded_record.h"

namespace heddle {

// Receives the records of a RecordMerger in key order.
class RecordSink {
 public:
  virtual ~RecordSink() = default;

  // Takes all copies of the next prefix that the merged sources have.
  virtual void add_copies(std::span<const EncodedRecord* const> copies) = 0;
};

}  // namespace heddle
