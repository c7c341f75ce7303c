// The memory file through which the memoizing processes of one program on one machine exchange
// segments. It has an index, then one lane per process. A process appends only to its own lane.
#pragma once

#include <cstdint>

namespace heddle::runtime_api {

// Optional in Mode::kMemoize. Its file offset is the start of the process's lane.
inline constexpr int kSharedCacheDescriptor = 203;

inline constexpr uint64_t kSharedIndexBytes = uint64_t{32} << 20;
inline constexpr uint64_t kSharedLaneBytes = uint64_t{96} << 20;
inline constexpr uint64_t kSharedLaneCount = 256;

constexpr uint64_t get_lane_offset(uint64_t lane) {
  return kSharedIndexBytes + lane * kSharedLaneBytes;
}

}  // namespace heddle::runtime_api
