// Until a program is installed, libtool puts a shell script in its place, and the program in .libs.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace heddle {

struct LibtoolProgram {
  std::filesystem::path path;
  std::string search_path;  // What the script puts in front of LD_LIBRARY_PATH; may be empty.
};

// Returns nothing unless `path` is such a script. Throws kInvalidInput if its program is missing.
std::optional<LibtoolProgram> read_libtool_wrapper(const std::filesystem::path& path);

}  // namespace heddle
