#pragma once

#include <cstdint>
#include <string>

namespace heddle {

// Runs the cluster, the workload and the faults that `seed` selects, and returns a summary with a
// digest of the whole log. With `prints_log`, the log goes to standard output.
std::string run_scenario(uint64_t seed, bool prints_log);

}  // namespace heddle
