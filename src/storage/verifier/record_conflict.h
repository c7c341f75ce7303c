#pragma once

#include <array>
#include <string>

#include "search/schedule/key_range.h"

namespace heddle {

// Two chunks differ in the record at the first key of `range`, or else in a later one.
struct RecordConflict {
  KeyRange range;
  std::array<std::string, 2> worker_names;  // Empty for a chunk that names none.
};

}  // namespace heddle
