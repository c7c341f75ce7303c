#include "runtime/host/machine/native/system_call_policy.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <initializer_list>

#include "runtime/guest/state.h"
#include "runtime/host/machine/native/mapping_addresses.h"
#include "runtime/host/support/modules.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kExecutedCalls[] = {
    SYS_read,       SYS_readv,      SYS_pread64,    SYS_preadv,       SYS_preadv2,
    SYS_open,       SYS_openat,     SYS_close,      SYS_lseek,        SYS_stat,
    SYS_lstat,      SYS_fstat,      SYS_newfstatat, SYS_statx,        SYS_statfs,
    SYS_fstatfs,    SYS_access,     SYS_faccessat,  SYS_faccessat2,   SYS_readlink,
    SYS_readlinkat, SYS_getdents64, SYS_getcwd,     SYS_chdir,        SYS_fchdir,
    SYS_dup,        SYS_dup2,       SYS_dup3,       SYS_fcntl,        SYS_flock,
    SYS_ioctl,      SYS_umask,      SYS_fadvise64,  SYS_memfd_create, SYS_mmap,
    SYS_munmap,     SYS_mremap,     SYS_mprotect,   SYS_madvise,      SYS_brk,
    SYS_getuid,     SYS_geteuid,    SYS_getgid,     SYS_getegid,      SYS_write,
    SYS_writev,     SYS_pwrite64,   SYS_pwritev,    SYS_pwritev2,     SYS_creat,
    SYS_truncate,   SYS_ftruncate,  SYS_fallocate,  SYS_sendfile,     SYS_copy_file_range,
    SYS_mkdir,      SYS_mkdirat,    SYS_rmdir,      SYS_unlink,       SYS_unlinkat,
    SYS_rename,     SYS_renameat,   SYS_renameat2,  SYS_link,         SYS_linkat,
    SYS_symlink,    SYS_symlinkat,  SYS_chmod,      SYS_fchmod,       SYS_fchmodat,
    SYS_utimensat};

// They affect only durability, and succeed without effect.
constexpr uint64_t kIgnoredCalls[] = {SYS_fsync, SYS_fdatasync, SYS_sync_file_range, SYS_syncfs};

struct RefusedCall {
  uint64_t number;
  const char* name;
};

constexpr RefusedCall kRefusedCalls[] = {
    {SYS_clone, "clone"},
    {SYS_clone3, "clone3, or a thread that glibc creates for aio_read, mq_notify or getaddrinfo_a"},

    {SYS_vfork, "vfork"},
    {SYS_execveat, "execveat or fexecve"},
    {SYS_splice, "splice"},
    {SYS_tee, "tee"},
    {SYS_mknodat, "mkfifo"},
    {SYS_rt_sigqueueinfo, "sigqueue"},
    {SYS_rt_tgsigqueueinfo, "pthread_sigqueue"},
    {SYS_signalfd4, "signalfd"},
    {SYS_inotify_init, "inotify_init"},
    {SYS_inotify_init1, "inotify_init1"},
    {SYS_shmget, "shmget"},
    {SYS_semget, "semget"}};

bool is_call_in(const auto& numbers, uint64_t number) {
  return std::ranges::find(numbers, number) != std::end(numbers);
}

const char* get_call_name(uint64_t number) {
  for (const RefusedCall& call : kRefusedCalls) {
    if (call.number == number) return call.name;
  }
  // The text of a refusal must be in guest memory.
  static std::array<char, 40> name;
  name = {};
  ("system call " + std::to_string(number)).copy(name.data(), name.size() - 1);
  return name.data();
}

// Returns whether the call was one that waits for a file lock.
bool make_lock_nonblocking(SystemCall& call) {
  uint64_t& command = call.arguments[1];
  const uint64_t original = command;
  if (call.number == SYS_flock) command |= LOCK_NB;
  if (call.number == SYS_fcntl && command == F_SETLKW) command = F_SETLK;
  if (call.number == SYS_fcntl && command == F_OFD_SETLKW) command = F_OFD_SETLK;
  return command != original;
}

bool makes_constants_writable(const SystemCall& call) {
  if (call.number != SYS_mprotect || (call.arguments[2] & PROT_WRITE) == 0) return false;
  return std::ranges::any_of(list_constant_ranges(), [&](const AddressRange& range) {
    return call.arguments[0] < range.end && range.begin < call.arguments[0] + call.arguments[1];
  });
}

// Returns why guest memory cannot be restored byte by byte after the successful `call`, or null.
const char* find_fallback_reason(const SystemCall& call) {
  const uint64_t flags = call.arguments[3];
  if (call.number == SYS_mmap && (flags & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED) {
    return "a shared file mapping";
  }
  if (call.number == SYS_mmap && (flags & MAP_GROWSDOWN) != 0) return "a mapping that grows down";
  // These forms keep the old mapping.
  if (call.number == SYS_mremap && (call.arguments[1] == 0 || (flags & MREMAP_DONTUNMAP) != 0)) {
    return "two mappings of the same pages";
  }
  return makes_constants_writable(call) ? "writable code or constants" : nullptr;
}

bool prevents_fork(const SystemCall& call) {
  constexpr uint64_t kDescriptorCalls[] = {SYS_open, SYS_openat, SYS_creat, SYS_memfd_create};
  const uint64_t advice = call.arguments[2];
  return is_call_in(kDescriptorCalls, call.number) ||
         (call.number == SYS_mmap && (call.arguments[3] & MAP_SHARED) != 0) ||
         (call.number == SYS_madvise && (advice == MADV_DONTFORK || advice == MADV_WIPEONFORK));
}

}  // namespace

SystemCallResult execute_system_call(SystemCall call) {
  if (is_call_in(kIgnoredCalls, call.number)) return {};
  if (!is_call_in(kExecutedCalls, call.number)) return {.refusal = get_call_name(call.number)};
  SystemCallResult result;
  const bool is_lock_wait = make_lock_nonblocking(call);
  result.value = run_with_fixed_addresses(call);
  if (is_lock_wait && (result.value == -EAGAIN || result.value == -EACCES)) {
    result.refusal = "blocking on a file lock (flock or fcntl)";
  }
  if (call.number == SYS_mmap && result.value >= 0 && !kGuestMemory.contains(result.value)) {
    result.refusal = "mmap at a low address";
  }
  // A failed mprotect may have changed a part of its range.
  if (result.value >= 0 || call.number == SYS_mprotect) {
    result.fallback_reason = find_fallback_reason(call);
    result.prevents_fork = prevents_fork(call);
  }
  return result;
}

}  // namespace heddle::runtime
