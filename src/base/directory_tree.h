// Removes what a test program has created.
#pragma once

#include <filesystem>
#include <system_error>

namespace heddle {

// As std::filesystem::remove_all, but also removes directories whose mode denies their owner
// access.
std::error_code remove_directory_tree(const std::filesystem::path& path);

}  // namespace heddle
