// The paths under /sys and /proc that a schedule has looked for and the model lacks.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "runtime/host/support/undo_log.h"
#include "runtime_api/messages.h"

namespace heddle::runtime {

class AbsentPaths {
 public:
  explicit AbsentPaths(UndoLog& undo_log) : undo_log_(undo_log) {}

  // Keeps the first lookup of each of the first kMaxAbsentPathCount paths.
  void add_lookup(runtime_api::AbsentPath lookup) {
    lookups_.resize(count_);
    if (count_ == runtime_api::kMaxAbsentPathCount ||
        std::ranges::count(lookups_, lookup.path, &runtime_api::AbsentPath::path) != 0) {
      return;
    }
    lookups_.push_back(std::move(lookup));
    ++undo_log_.modify(count_);
  }

  std::vector<runtime_api::AbsentPath> list_lookups() const {
    return {lookups_.begin(), lookups_.begin() + static_cast<int64_t>(count_)};
  }

 private:
  UndoLog& undo_log_;
  std::vector<runtime_api::AbsentPath>
      lookups_;  // Those from count_ on are left from undone steps.
  uint64_t count_ = 0;
};

}  // namespace heddle::runtime
