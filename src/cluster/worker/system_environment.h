#pragma once

#include <filesystem>
#include <memory>

#include "cluster/worker/worker_environment.h"

namespace heddle {

// The environment of a real worker: sandboxed test processes, and the subdirectories spool,
// artifacts and work of `data_directory`, which no other worker may use. The workers of one machine
// share memoized segments if they have one `shared_cache_directory`.
std::shared_ptr<WorkerEnvironment> make_system_environment(
    const std::filesystem::path& data_directory,
    const std::filesystem::path& shared_cache_directory = {});

// Copies the system libraries of this process, and the runtime of its installation, into
// `artifacts`. Programs that were built on the same distribution have the same ones, which are most
// of a new worker's first download.
void cache_loaded_libraries(FileStore& artifacts);

}  // namespace heddle
