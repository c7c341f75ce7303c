#pragma once

#include <cstdint>

namespace heddle {

// Returns the memory that the caches of one job may use: HEDDLE_JOB_MEMORY_MIB if that is set, or
// else two thirds of the memory per core of this machine or of this control group.
uint64_t get_job_memory_budget_bytes();

}  // namespace heddle
