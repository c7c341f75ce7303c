// Files are shared state without a race detector, so each system call on one is a step.

#include "runtime/guest/kernel/files.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <string_view>

#include "runtime/guest/host_calls.h"
#include "runtime_api/messages.h"
#include "runtime_api/shared_cache_layout.h"

// glibc's second names for the functions that are replaced below.
extern "C" {
decltype(read) __read;
decltype(write) __write;
decltype(pread) __pread64;
decltype(pwrite) __pwrite64;
}

namespace heddle::runtime {
namespace {

constexpr std::string_view kTemporaryDirectory = "/tmp";
static_assert(runtime_api::kScratchDescriptor == 202, "kScratchDirectory contains this number");

using PathBuffer = std::array<char, 512>;

// Returns a bit for each argument that is a path.
uint32_t get_path_arguments(uint64_t number) {
  switch (number) {
    case SYS_open:
    case SYS_creat:
    case SYS_access:
    case SYS_stat:
    case SYS_lstat:
    case SYS_statfs:
    case SYS_readlink:
    case SYS_truncate:
    case SYS_mkdir:
    case SYS_rmdir:
    case SYS_unlink:
    case SYS_chmod:
    case SYS_chdir:
      return 0b0001;
    case SYS_openat:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_readlinkat:
    case SYS_mkdirat:
    case SYS_unlinkat:
    case SYS_fchmodat:
    case SYS_utimensat:
      return 0b0010;
    case SYS_rename:
    case SYS_link:
    case SYS_symlink:
      return 0b0011;
    case SYS_symlinkat:
      return 0b0101;
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_linkat:
      return 0b1010;
    default:
      return 0;
  }
}

bool uses_open_file(uint64_t number) {
  constexpr std::array kNumbers{
      SYS_read,      SYS_readv,     SYS_pread64,    SYS_preadv,         SYS_preadv2, SYS_write,
      SYS_writev,    SYS_pwrite64,  SYS_pwritev,    SYS_pwritev2,       SYS_lseek,   SYS_fstat,
      SYS_ftruncate, SYS_fallocate, SYS_getdents64, SYS_sendfile,       SYS_flock,   SYS_fcntl,
      SYS_dup2,      SYS_dup3,      SYS_close,      SYS_copy_file_range};
  return std::ranges::count(kNumbers, static_cast<int>(number)) != 0;
}

bool is_in_directory(std::string_view path, std::string_view directory) {
  return path.starts_with(directory) &&
         (path.size() == directory.size() || path[directory.size()] == '/');
}

// libc reads locales, time zones and machine properties from these, and tolerates a failure.
bool is_system_path(std::string_view path) {
  constexpr std::array kDirectories{"/etc",  "/usr",     "/lib",    "/sys",
                                    "/proc", "/var/run", "/dev/tty"};
  return !is_in_directory(path, "/proc/self") &&
         std::ranges::any_of(kDirectories, [path](const char* directory) {
           return is_in_directory(path, directory);
         });
}

// The program must see these symbolic links as directories, since their targets differ between
// workers. Otherwise realpath would resolve them.
bool is_directory_alias(std::string_view path) {
  return path == kScratchDirectory || path == "/proc/self" || path == "/proc/self/fd/201";
}

// Truncates `tail` to fit.
const char* concatenate_text(PathBuffer& buffer, std::string_view head, std::string_view tail) {
  char* end = buffer.data() + head.copy(buffer.data(), head.size());
  end[tail.copy(end, buffer.size() - head.size() - 1)] = 0;
  return buffer.data();
}

// Returns the path that the kernel gets for the program's `path`, which ends with a null character.
const char* translate_path(std::string_view path, PathBuffer& buffer) {
  if (path == kTemporaryDirectory) path = kScratchDirectory;
  if (is_directory_alias(path)) return concatenate_text(buffer, path, "/.");
  if (is_in_directory(path, kTemporaryDirectory) &&
      path.size() + kScratchDirectory.size() < buffer.size()) {
    return concatenate_text(buffer, kScratchDirectory, path.substr(kTemporaryDirectory.size()));
  }
  return path.data();
}

int64_t call_kernel_for_guest(const SystemCall& call, bool is_step) {
  // With kNoWait, a loop that polls a file counts as polling for fair scheduling.
  if (is_step) call_operation(OperationKind::kFileOperation, nullptr, 0, 0, kNoWait);
  return static_cast<int64_t>(call_service(Service::kSystemCall, &call));
}

// Handles the first path in `path_arguments`, and the others by recursion.
int64_t forward_path_call(SystemCall& call, uint32_t path_arguments) {
  uint64_t& argument = call.arguments[std::countr_zero(path_arguments)];
  const std::string_view path = argument != 0 ? to_pointer<char>(argument) : "";
  PathBuffer buffer;
  if (guest_configuration.is_sandboxed && !path.empty()) {
    argument = to_address(translate_path(path, buffer));
  }
  path_arguments &= path_arguments - 1;
  const int64_t result = path_arguments != 0 ? forward_path_call(call, path_arguments)
                                             : call_kernel_for_guest(call, !is_system_path(path));
  if (guest_configuration.is_sandboxed && (result == -EACCES || result == -EPERM) &&
      path.starts_with('/') && !is_in_directory(path, "/proc") && !is_system_path(path)) {
    end_schedule(
        Service::kRefuse,
        concatenate_text(
            buffer,
            "a file outside the sandbox (name it in `files` and use a relative path): ", path));
  }
  return result;
}

// Shows the detectors the part of `buffer` that `transfer` has used.
ssize_t transfer_bytes(auto transfer, auto check_access, int descriptor, auto* buffer,
                       auto... arguments) {
  if (get_guest_thread().is_cancelled) pthread_testcancel();
  const ssize_t size = transfer(descriptor, buffer, arguments...);
  if (size > 0) check_access(buffer, size);
  return size;
}

}  // namespace

int64_t forward_system_call(SystemCall call) {
  // A loop that closes all descriptors must spare those of the executor.
  const auto descriptor = static_cast<int>(call.arguments[0]);
  if (call.number == SYS_close && guest_configuration.is_sandboxed &&
      descriptor >= runtime_api::kControlDescriptor &&
      descriptor <= runtime_api::kSharedCacheDescriptor) {
    return -EBADF;
  }
  const uint32_t path_arguments = get_path_arguments(call.number);
  return path_arguments != 0 ? forward_path_call(call, path_arguments)
                             : call_kernel_for_guest(call, uses_open_file(call.number));
}

HEDDLE_EXPORT ssize_t read(int descriptor, void* buffer, size_t size) {
  return transfer_bytes(__read, heddle_check_write, descriptor, buffer, size);
}

HEDDLE_EXPORT ssize_t write(int descriptor, const void* buffer, size_t size) {
  return transfer_bytes(__write, heddle_check_read, descriptor, buffer, size);
}

HEDDLE_EXPORT ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  return transfer_bytes(__pread64, heddle_check_write, descriptor, buffer, size, offset);
}

HEDDLE_EXPORT ssize_t pwrite(int descriptor, const void* buffer, size_t size, off_t offset) {
  return transfer_bytes(__pwrite64, heddle_check_read, descriptor, buffer, size, offset);
}

HEDDLE_EXPORT ssize_t pread64(int descriptor, void* buffer, size_t size, off_t offset) {
  return pread(descriptor, buffer, size, offset);
}

HEDDLE_EXPORT ssize_t pwrite64(int descriptor, const void* buffer, size_t size, off_t offset) {
  return pwrite(descriptor, buffer, size, offset);
}

}  // namespace heddle::runtime
