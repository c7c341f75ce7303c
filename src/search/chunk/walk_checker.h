#pragma once

#include <vector>

#include "search/chunk/chunk.h"
#include "search/chunk/encoded_record.h"
#include "search/schedule/tree.h"

namespace heddle {

// Proves the range that a chunk claims. It repeats the walk of the pass from the chunk's own switch
// points, and requires the chunk's records to be exactly the visited ones. Throws kCorruptData.
class WalkChecker {
 public:
  explicit WalkChecker(const ChunkHeader& header);

  void check_record(const EncodedRecord& record);
  void check_end() const;

 private:
  struct Frame {
    std::vector<SwitchPointSpan> spans;
    ChildCursor cursor;
    uint32_t preemption_count = 0;
  };

  void advance_walk();

  const ChunkHeader& header_;
  TreeLimits limits_;
  std::vector<Frame> frames_;  // By depth. Those past the expected prefix only keep their capacity.
  Prefix expected_prefix_;
  uint32_t expected_preemption_count_ = 0;
  bool is_seeking_ = true;
};

}  // namespace heddle
