#include "base/file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/directory_tree.h"
#include "base/error.h"

namespace heddle {
namespace {

void sync_descriptor(int descriptor, const std::filesystem::path& path) {
  if (fsync(descriptor) != 0) throw_system_error("sync " + path.string());
}

void replace_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode,
                  bool is_durable) {
  std::string temporary_path = path.string() + ".tmp-XXXXXX";
  FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (file.get() < 0) throw_system_error("create " + path.string());
  try {
    if (fchmod(file.get(), mode) != 0) throw_system_error("set the mode of " + path.string());
    write_descriptor(file.get(), path.native(), bytes);
    if (is_durable) sync_descriptor(file.get(), path);
    file.reset();
    if (rename(temporary_path.c_str(), path.c_str()) != 0) {
      throw_system_error("replace " + path.string());
    }
  } catch (const Error&) {
    unlink(temporary_path.c_str());
    throw;
  }
}

}  // namespace

void throw_system_error(std::string_view action) {
  const int number = errno;
  const bool is_path_error = number == ENOENT || number == EACCES || number == EISDIR ||
                             number == ENOTDIR || number == ENAMETOOLONG || number == ELOOP ||
                             number == ENOEXEC;
  throw Error(is_path_error ? ErrorCode::kInvalidInput : ErrorCode::kUnavailable,
              fmt::format("cannot {}: {}", action, std::generic_category().message(number)));
}

void FileDescriptor::reset(int descriptor) {
  if (descriptor_ >= 0) close(descriptor_);
  descriptor_ = descriptor;
}

FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (file.get() < 0) throw_system_error("open " + path.string());
  return file;
}

std::string read_file(const std::filesystem::path& path, size_t max_bytes) {
  return read_descriptor(open_file(path, O_RDONLY).get(), path.native(), max_bytes);
}

std::string read_descriptor(int descriptor, std::string_view file_name, size_t max_bytes) {
  std::string bytes;
  struct stat status {};
  if (fstat(descriptor, &status) == 0) bytes.reserve(std::min<size_t>(status.st_size, max_bytes));
  std::array<char, 65536> buffer;
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(descriptor, buffer.data(), buffer.size()))) {
    if (size < 0) throw_system_error(fmt::format("read {}", file_name));
    if (bytes.size() + size > max_bytes) {
      throw Error(ErrorCode::kInvalidInput,
                  fmt::format("{} exceeds the limit of {} bytes", file_name, max_bytes));
    }
    bytes.append(buffer.data(), size);
  }
  return bytes;
}

void read_file_blocks(const std::filesystem::path& path,
                      const std::function<void(std::string_view)>& on_block) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  std::array<char, 65536> buffer;
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size()))) {
    if (size < 0) throw_system_error("read " + path.string());
    on_block({buffer.data(), static_cast<size_t>(size)});
  }
}

void write_descriptor(int descriptor, std::string_view file_name, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size()));
    if (size < 0) throw_system_error(fmt::format("write {}", file_name));
    bytes.remove_prefix(size);
  }
}

void write_file_atomically(const std::filesystem::path& path, std::string_view bytes, mode_t mode) {
  replace_file(path, bytes, mode, false);
}

void write_file_durably(const std::filesystem::path& path, std::string_view bytes, mode_t mode) {
  replace_file(path, bytes, mode, true);
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  sync_descriptor(open_file(directory, O_RDONLY | O_DIRECTORY).get(), directory);
}

std::filesystem::path get_executable_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

TemporaryDirectory::TemporaryDirectory(const std::filesystem::path& parent) {
  std::string path = parent / "heddle-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw_system_error("create a directory in " + parent.string());
  }
  path_ = path;
}

TemporaryDirectory::~TemporaryDirectory() { remove_directory_tree(path_); }

}  // namespace heddle
