// A file that one process locks for its lifetime. The lock, not the content, identifies the
// process, so a stale file or a reused process ID misleads nobody.
#pragma once

#include <optional>

#include "base/file.h"

namespace heddle {

// Creates `path` and its parents. If `path` is new, only its owner may access it.
void create_private_directory(const std::filesystem::path& path);

// Locks `path` and writes this process's ID to it. Returns nothing if another process holds it.
// The lock ends when this process closes any descriptor of the file; children do not inherit it.
std::optional<FileDescriptor> lock_pid_file(const std::filesystem::path& path);

// As lock_pid_file, but waits until the holder has exited.
FileDescriptor wait_for_pid_file(const std::filesystem::path& path);

// Replaces the content of a locked file.
void write_process_id(const FileDescriptor& pid_file, pid_t process_id);

// Returns the process that holds `path`. That process itself must not call this.
std::optional<pid_t> get_pid_file_holder(const std::filesystem::path& path);

}  // namespace heddle
