// A memoizing process takes its snapshot under the deviations that its first prefix has before the
// first thread creation. A schedule with other such deviations needs a new process. So does one
// that needs the stack of an allocation before the snapshot, which has missing_watched_addresses.
#pragma once

#include "runtime_api/messages.h"

namespace heddle::runtime_api {

inline constexpr const char* kSnapshotMismatch = "a snapshot under other deviations";

// A result for which this holds is the last of its batch.
inline bool is_snapshot_mismatch(const ScheduleResult& result) {
  return result.summary.status == ScheduleStatus::kNeedsReplay &&
         (result.detail == kSnapshotMismatch || !result.missing_watched_addresses.empty());
}

}  // namespace heddle::runtime_api
