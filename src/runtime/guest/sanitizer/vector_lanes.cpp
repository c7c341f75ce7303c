// Checks the enabled lanes of a masked, gathering or scattering vector access.

#include "runtime/guest/state.h"
#include "runtime_api/lane_layout.h"

namespace heddle::runtime {
namespace {

using instrumentation::LaneLayout;

bool is_lane_enabled(const uint8_t* mask, unsigned lane, LaneLayout layout) {
  const unsigned bit =
      layout.mask_lane_size == 0 ? lane : 8 * layout.mask_lane_size * (lane + 1) - 1;
  return (mask[bit / 8] >> bit % 8 & 1) != 0;
}

int64_t get_lane_index(const void* indexes, unsigned lane, LaneLayout layout) {
  return layout.index_size == sizeof(int32_t) ? static_cast<const int32_t*>(indexes)[lane]
                                              : static_cast<const int64_t*>(indexes)[lane];
}

}  // namespace

HEDDLE_EXPORT void __heddle_check_lanes(uint64_t base, const uint8_t* mask, const void* indexes,
                                        LaneLayout layout) {
  const auto check_range = layout.is_write ? heddle_check_write : heddle_check_read;
  unsigned enabled_count = 0;
  for (unsigned lane = 0; lane < layout.lane_count; ++lane) {
    if (!is_lane_enabled(mask, lane, layout)) continue;
    const int64_t offset = layout.index_size != 0
                               ? get_lane_index(indexes, lane, layout) * layout.index_scale
                               : (layout.is_packed ? enabled_count : lane) * layout.lane_size;
    check_range(to_pointer(base + offset), layout.lane_size);
    ++enabled_count;
  }
}

}  // namespace heddle::runtime
