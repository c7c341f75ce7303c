#pragma once

#include <string>

namespace heddle {

// Makes LD_LIBRARY_PATH select all libraries of the binary `bytes`, and makes `loader_path` its
// loader unless that is empty. It runs outside the sandbox, so it reads only the segments, with
// checked offsets. Throws kPermissionDenied with `file_name` if they are malformed.
void redirect_dependencies(std::string& bytes, const std::string& file_name,
                           std::string loader_path = "");

// These two make the changes of runtime_api/child_executables.h, and throw as above. The first is
// for the main executable too.
void close_thread_local_gaps(std::string& bytes, const std::string& file_name, bool is_child);
void convert_child_executable(std::string& bytes, const std::string& file_name);

}  // namespace heddle
