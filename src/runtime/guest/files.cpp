// Files are shared state without a race detector, so each system call on one is a step.

#include "runtime/guest/files.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <string_view>

#include "runtime/guest/host_calls.h"

// glibc's second names for the functions that are replaced below.
extern "C" {
decltype(read) __read;
decltype(write) __write;
decltype(pread) __pread64;
decltype(pwrite) __pwrite64;
}

namespace heddle::runtime {
namespace {

// The program reaches its scratch directory by relative paths and through /proc/self. All other
// files are read-only, and libc opens some of them for its own use.
bool is_scratch_path(uint64_t address) {
  constexpr std::string_view kPrefix = "/proc/self/";
  const char* path = to_pointer<char>(address);
  if (path == nullptr || path[0] != '/') return true;
  for (const char character : kPrefix) {
    if (*path++ != character) return false;
  }
  return true;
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

bool is_file_operation(const SystemCall& call) {
  switch (call.number) {
    case SYS_open:
    case SYS_creat:
    case SYS_access:
    case SYS_stat:
    case SYS_lstat:
    case SYS_readlink:
    case SYS_truncate:
    case SYS_mkdir:
    case SYS_rmdir:
    case SYS_unlink:
    case SYS_rename:
    case SYS_link:
      return is_scratch_path(call.arguments[0]);
    case SYS_openat:
    case SYS_faccessat:
    case SYS_faccessat2:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_readlinkat:
    case SYS_mkdirat:
    case SYS_unlinkat:
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_linkat:
      return is_scratch_path(call.arguments[1]);
    case SYS_read:
    case SYS_readv:
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_pwritev2:
    case SYS_lseek:
    case SYS_fstat:
    case SYS_ftruncate:
    case SYS_fallocate:
    case SYS_getdents64:
    case SYS_sendfile:
    case SYS_copy_file_range:
    case SYS_symlink:
    case SYS_symlinkat:
    case SYS_flock:
    case SYS_fcntl:
    case SYS_dup2:
    case SYS_dup3:
    case SYS_close:
      return true;
    default:
      return false;
  }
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
