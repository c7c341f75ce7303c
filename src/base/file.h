// File helpers. They throw Error with the path and the cause; see throw_system_error.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <utility>

namespace heddle {

// Throws "cannot ACTION: strerror(errno)". The code is kInvalidInput if errno is about the path
// (ENOENT, EACCES, EISDIR and the like), else kUnavailable.
[[noreturn]] void throw_system_error(std::string_view action);

// Owns a file descriptor, or none if negative.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(std::exchange(other.descriptor_, -1));
    return *this;
  }
  ~FileDescriptor() { reset(); }

  int get() const { return descriptor_; }
  void reset(int descriptor = -1);

 private:
  int descriptor_ = -1;
};

// open(2) with O_CLOEXEC added.
FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode = 0644);

inline constexpr size_t kDefaultMaxFileBytes = size_t{1} << 31;

// Both read to the end of the file, and throw kInvalidInput past `max_bytes`.
std::string read_file(const std::filesystem::path& path, size_t max_bytes = kDefaultMaxFileBytes);
std::string read_descriptor(int descriptor, std::string_view file_name,
                            size_t max_bytes = kDefaultMaxFileBytes);

// Passes the content of `path` to `on_block` in order, without holding all of it in memory.
void read_file_blocks(const std::filesystem::path& path,
                      const std::function<void(std::string_view)>& on_block);

// Writes all of `bytes`. `file_name` is for error messages.
void write_descriptor(int descriptor, std::string_view file_name, std::string_view bytes);

// Replaces `path` by a rename, so that readers see the old or the new content. Does not fsync.
void write_file_atomically(const std::filesystem::path& path, std::string_view bytes,
                           mode_t mode = 0644);

// As write_file_atomically, and the new content survives a power loss once this returns.
void write_file_durably(const std::filesystem::path& path, std::string_view bytes,
                        mode_t mode = 0644);

// Returns the absolute path of the running executable.
std::filesystem::path get_executable_path();

// A new private directory that is removed, with its content, on destruction.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(
      const std::filesystem::path& parent = std::filesystem::temp_directory_path());
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace heddle
