#include "execution/commands/forwarded_calls.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <algorithm>
#include <cerrno>

namespace heddle {
namespace {

constexpr ForwardedCall kForwardedCalls[] = {
    {SYS_newfstatat, "fpon", sizeof(struct stat)},
    {SYS_stat, "po", sizeof(struct stat)},
    {SYS_lstat, "po", sizeof(struct stat)},
    {SYS_fstat, "fo", sizeof(struct stat)},
    {SYS_statx, "fpnno", sizeof(struct statx)},
    {SYS_statfs, "po", sizeof(struct statfs)},
    {SYS_fstatfs, "fo", sizeof(struct statfs)},
    {SYS_access, "pn"},
    {SYS_faccessat, "fpn"},
    {SYS_faccessat2, "fpnn"},
    {SYS_readlink, "pbc"},
    {SYS_readlinkat, "fpbc"},
    {SYS_getdents64, "fbc"},
    {SYS_getcwd, "bc"},
    {SYS_mkdir, "pn"},
    {SYS_mkdirat, "fpn"},
    {SYS_rmdir, "p"},
    {SYS_unlink, "p"},
    {SYS_unlinkat, "fpn"},
    {SYS_rename, "pp"},
    {SYS_renameat, "fpfp"},
    {SYS_renameat2, "fpfpn"},
    {SYS_link, "pp"},
    {SYS_linkat, "fpfpn"},
    {SYS_symlink, "tp"},
    {SYS_symlinkat, "tfp"},
    {SYS_chmod, "pn"},
    {SYS_fchmod, "fn"},
    {SYS_fchmodat, "fpn"},
    {SYS_chown, "pnn"},
    {SYS_lchown, "pnn"},
    {SYS_fchown, "fnn"},
    {SYS_fchownat, "fpnnn"},
    {SYS_utimensat, "fpin", 2 * sizeof(timespec)},
    {SYS_truncate, "pn"},
    {SYS_ftruncate, "fn"},
    {SYS_fallocate, "fnnn"},
    {SYS_lseek, "fnn"},
    {SYS_fsync, "f"},
    {SYS_fdatasync, "f"},
    {SYS_syncfs, "f"},
    {SYS_sync, ""},
    {SYS_sync_file_range, "fnnn"},
    {SYS_fadvise64, "fnnn"},
    {SYS_copy_file_range, "fzfznn"},
    // The properties of the machine.
    {SYS_uname, "o", sizeof(utsname)},
    {SYS_sysinfo, "o", sizeof(struct sysinfo)},
    {SYS_getuid, ""},
    {SYS_geteuid, ""},
    {SYS_getgid, ""},
    {SYS_getegid, ""},
    {SYS_getrlimit, "no", sizeof(rlimit)},
    {SYS_prlimit64, "znzo", sizeof(rlimit)},
    {SYS_sched_getaffinity, "zcb"},
};

// Commands have a fallback for each of these.
constexpr std::pair<uint64_t, int> kFailingCalls[] = {
    {SYS_getxattr, ENOTSUP},    {SYS_lgetxattr, ENOTSUP},    {SYS_fgetxattr, ENOTSUP},
    {SYS_listxattr, ENOTSUP},   {SYS_llistxattr, ENOTSUP},   {SYS_flistxattr, ENOTSUP},
    {SYS_setxattr, ENOTSUP},    {SYS_lsetxattr, ENOTSUP},    {SYS_fsetxattr, ENOTSUP},
    {SYS_removexattr, ENOTSUP}, {SYS_lremovexattr, ENOTSUP}, {SYS_fremovexattr, ENOTSUP},
    {SYS_splice, EINVAL},       {SYS_sendfile, EINVAL},      {SYS_openat2, ENOSYS},
    {SYS_clone3, ENOSYS},       {SYS_rseq, ENOSYS},          {SYS_mremap, ENOMEM},
    {SYS_prctl, EINVAL},        {SYS_getsockname, ENOTSOCK}, {SYS_getpeername, ENOTSOCK}};

}  // namespace

const ForwardedCall* find_forwarded_call(uint64_t number) {
  const auto* call = std::ranges::find(kForwardedCalls, number, &ForwardedCall::number);
  return call != std::end(kForwardedCalls) ? call : nullptr;
}

std::optional<int> find_fixed_error(uint64_t number) {
  for (const auto& [failing_number, error_number] : kFailingCalls) {
    if (failing_number == number) return error_number;
  }
  return std::nullopt;
}

}  // namespace heddle
