#pragma once

#include <filesystem>
#include <vector>

#include "base/file.h"

namespace heddle {

// Returns a Landlock ruleset that permits reading and executing `readable_paths`,
// and reading /proc and the pseudo-devices.
// Throws kUnavailable if the kernel lacks Landlock.
FileDescriptor create_file_access_rules(const std::vector<std::filesystem::path>& readable_paths);

// Throws kUnavailable unless the kernel supports create_file_access_rules.
void check_landlock_support();

}  // namespace heddle
