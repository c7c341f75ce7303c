#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace heddle {

struct SharedLibrary {
  std::string name;  // The file name that the dynamic loader searches for.
  std::filesystem::path path;
};

struct LibraryQuery {
  std::filesystem::path executable;
  std::filesystem::path loader;
  std::filesystem::path working_directory;
  std::string search_path;      // The value of LD_LIBRARY_PATH.
  int64_t timeout_ms = 60'000;  // For all runs of the loader together.
};

// Asks the dynamic loader, in a sandbox, for all direct and indirect dependencies.
// The loader itself is last, as kLoaderName. Throws kInvalidInput if a library is missing, or after
// the timeout.
std::vector<SharedLibrary> list_shared_libraries(const LibraryQuery& query);

// Whether `name` is the Heddle runtime or a part of the C or C++ implementation that it models.
bool is_system_library(std::string_view name);

}  // namespace heddle
