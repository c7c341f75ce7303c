// Where the time of a run went, summed from its chunks. All times are on the workers' clocks.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "search/chunk/chunk.h"

namespace heddle {

// The Unix times by which half of the cores, 90% of them and all had reached some point.
struct PhaseTiming {
  uint32_t core_count = 0;
  int64_t median_ms = 0;
  int64_t percentile_90_ms = 0;
  int64_t last_ms = 0;

  bool operator==(const PhaseTiming&) const = default;
};

struct CoreTiming {
  std::string worker_name;
  uint32_t slot_index = 0;
  int64_t start_ms = 0;  // Of its first execution.
  int64_t end_ms = 0;    // Of its last chunk.
  uint32_t last_program_index = 0;
  ActivityTimes times;

  bool operator==(const CoreTiming&) const = default;
};

// It is empty for chunks of format version 2 or earlier.
struct RunTiming {
  uint32_t worker_count = 0;
  PhaseTiming first_range_start;
  std::map<uint32_t, PhaseTiming> pass_ends;  // By preemption count, over all programs.
  PhaseTiming last_range_end;
  std::vector<CoreTiming> last_cores;  // The latest first.
  // The time of all cores, in consecutive intervals.
  int64_t start_ms = 0;
  int64_t interval_ms = 0;
  std::vector<ActivityTimes> intervals;

  bool operator==(const RunTiming&) const = default;
};

// Its memory depends on the number of cores and passes, and not on that of chunks.
class RunTimingBuilder {
 public:
  void add_chunk(const ChunkHeader& header);
  RunTiming build_timing() const;

 private:
  struct Core {
    CoreTiming timing;
    std::map<uint32_t, int64_t> pass_end_times_ms;
  };

  // Widens the intervals until few enough of them cover these times and the earlier ones.
  void extend_intervals(int64_t start_ms, int64_t end_ms);
  void spread_time(Activity activity, uint64_t time_us, int64_t start_ms, int64_t end_ms);

  std::map<std::pair<std::string, uint32_t>, Core> cores_;
  int64_t interval_ms_ = 1;
  std::map<int64_t, ActivityTimes> intervals_;  // By Unix time, divided by interval_ms_.
};

}  // namespace heddle
