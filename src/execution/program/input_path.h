// The paths of input files, relative to a program's working directory or absolute.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>

namespace heddle {

inline constexpr int kMaxParentReferenceCount = 16;

// Returns the number of ".." components in `path`.
inline int count_parent_references(const std::filesystem::path& path) {
  return static_cast<int>(std::count(path.begin(), path.end(), ".."));
}

// Whether `name` is a relative path to a file, in normal form, so ".." occurs only at its start.
inline bool is_valid_input_path(const std::string& name) {
  const std::filesystem::path path = name;
  return name.find('\0') == std::string::npos && path.is_relative() && path.has_filename() &&
         path.filename() != "." && path.filename() != ".." &&
         path.lexically_normal().string() == name &&
         count_parent_references(path) <= kMaxParentReferenceCount;
}

// Whether `name` is an absolute path in normal form at which the runtime can place an input.
inline bool is_valid_absolute_input_path(const std::string& name) {
  const auto is_within = [&](const char* directory) { return (name + "/").starts_with(directory); };
  return name.starts_with('/') && is_valid_input_path(name.substr(1)) &&
         count_parent_references(name) == 0 && !name.starts_with("/heddle") &&
         !is_within("/proc/self/fd/") && !is_within("/dev/fd/");
}

}  // namespace heddle
