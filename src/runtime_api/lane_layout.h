// Before a masked, gathering or scattering vector access, the compiler plugins insert
//
//   __heddle_check_lanes(const char* base, const void* mask, const void* indexes, LaneLayout)
#pragma once

#include <cstdint>

namespace heddle::instrumentation {

inline constexpr const char* kCheckLanesFunction = "__heddle_check_lanes";

// Passed as one 64-bit integer.
struct LaneLayout {
  uint16_t lane_count = 0;
  uint8_t lane_size = 0;       // In memory.
  uint8_t mask_lane_size = 0;  // The sign bit enables a lane. With 0, the mask has a bit per lane.
  uint8_t index_size = 0;      // 0 for consecutive lanes.
  uint8_t index_scale = 1;
  bool is_packed = false;  // Disabled lanes take no memory.
  bool is_write = false;
};

static_assert(sizeof(LaneLayout) == sizeof(uint64_t));

}  // namespace heddle::instrumentation
