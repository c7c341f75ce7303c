#pragma once

#include <filesystem>
#include <memory>

#include "worker/worker_environment.h"

namespace heddle {

// The environment of a real worker: sandboxed test processes, and the subdirectories spool,
// artifacts and work of `data_directory`, which no other worker may use. The workers of one machine
// share memoized segments if they have one `shared_cache_directory`.
std::shared_ptr<WorkerEnvironment> make_system_environment(
    const std::filesystem::path& data_directory,
    const std::filesystem::path& shared_cache_directory = {});

}  // namespace heddle
