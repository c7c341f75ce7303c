#include "cluster/node/pid_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace heddle {
namespace {

std::optional<FileDescriptor> acquire_pid_file(const std::filesystem::path& path,
                                               int lock_command) {
  FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  if (lockf(file.get(), lock_command, 0) != 0) {
    if (errno == EAGAIN) return std::nullopt;
    throw_system_error("lock " + path.string());
  }
  write_process_id(file, getpid());
  return file;
}

}  // namespace

// Truncating last reuses the file's block, so that a node can restart on a full disk.
void write_process_id(const FileDescriptor& pid_file, pid_t process_id) {
  const std::string text = std::to_string(process_id) + "\n";
  if (pwrite(pid_file.get(), text.data(), text.size(), 0) != std::ssize(text) ||
      ftruncate(pid_file.get(), std::ssize(text)) != 0) {
    throw_system_error("write the pid file");
  }
}

void create_private_directory(const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
    throw_system_error("create the directory " + path.string());
  }
}

std::optional<FileDescriptor> lock_pid_file(const std::filesystem::path& path) {
  return acquire_pid_file(path, F_TLOCK);
}

FileDescriptor wait_for_pid_file(const std::filesystem::path& path) {
  return acquire_pid_file(path, F_LOCK).value();
}

std::optional<pid_t> get_pid_file_holder(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  struct flock lock = {.l_type = F_WRLCK};
  if (fcntl(open_file(path, O_RDONLY).get(), F_GETLK, &lock) != 0) {
    throw_system_error("query the lock of " + path.string());
  }
  // The ID is 0 for a process in another PID namespace.
  if (lock.l_type == F_UNLCK || lock.l_pid <= 0) return std::nullopt;
  return lock.l_pid;
}

}  // namespace heddle
