// Ways to distribute one workload, each in simulated time on the same network.
#pragma once

#include <string>
#include <vector>

#include "support/simulated_environment.h"

namespace heddle {

struct Workload {
  std::vector<SimulatedProgram> programs;  // The alternatives use only the first.
  size_t worker_count = 0;
  uint64_t seed = 0;
  bool inject_faults = false;  // Applies to the production logic only.
};

// Every second worker is half as fast.
inline int get_slowdown(size_t worker_index) { return worker_index % 2 == 0 ? 1 : 2; }

struct Measurement {
  uint64_t schedule_count = 0;
  double wall_seconds = 0;
  double lost_core_seconds = 0;  // Of killed and paused workers, at full speed.
  uint64_t call_count = 0;       // RPCs that distribute work.
  std::string details;
};

// The coordinators, workers, storage nodes and verifier, from the submission to the seal.
Measurement measure_splitting(const Workload& workload);

// These models store and verify nothing, and tolerate no fault, which favours them.
Measurement measure_static_split(const Workload& workload);
Measurement measure_stealing(const Workload& workload);
Measurement measure_central_queue(const Workload& workload, size_t max_batch_size);

}  // namespace heddle
