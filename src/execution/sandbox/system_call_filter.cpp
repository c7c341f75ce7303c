#include "execution/sandbox/system_call_filter.h"

#include <fcntl.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <initializer_list>
#include <memory>
#include <sstream>

#include "base/error.h"
#include "base/file.h"

namespace heddle {
namespace {

constexpr const char* kMemoryCalls =
    "brk mmap munmap mremap mprotect madvise mincore msync mlock mlock2 munlock mlockall "
    "munlockall memfd_create membarrier get_mempolicy";

// Landlock restricts the paths that these can open, create or remove.
constexpr const char* kFileCalls =
    "read write readv writev pread64 pwrite64 preadv pwritev preadv2 pwritev2 lseek close "
    "close_range dup dup2 dup3 creat stat fstat lstat newfstatat statx statfs fstatfs access "
    "faccessat faccessat2 readlink readlinkat getdents getdents64 getcwd chdir fchdir umask mkdir "
    "mkdirat rmdir unlink unlinkat rename renameat renameat2 link linkat symlink symlinkat mknod "
    "mknodat ftruncate fadvise64 readahead fsync fdatasync sync_file_range flock "
    "sendfile copy_file_range";

constexpr const char* kEventCalls =
    "pipe pipe2 eventfd eventfd2 poll ppoll select pselect6 epoll_create epoll_create1 epoll_ctl "
    "epoll_wait epoll_pwait sendto recvfrom sendmsg recvmsg shutdown getsockopt setsockopt";

constexpr const char* kProcessCalls =
    "fork vfork execve exit exit_group wait4 waitid futex set_tid_address set_robust_list rseq "
    "prctl arch_prctl seccomp sched_yield sched_getaffinity sched_getparam sched_getscheduler "
    "sched_get_priority_min sched_get_priority_max getpriority getcpu getpid getppid gettid "
    "getpgrp getuid geteuid getgid getegid getresuid getresgid getgroups getrlimit setrlimit "
    "getrusage getrandom uname sysinfo pidfd_open";

constexpr const char* kSignalAndTimeCalls =
    "rt_sigaction rt_sigprocmask rt_sigreturn rt_sigpending rt_sigsuspend rt_sigtimedwait "
    "sigaltstack pause restart_syscall clock_gettime clock_getres clock_nanosleep nanosleep "
    "gettimeofday time times alarm getitimer setitimer timer_create timer_settime timer_gettime "
    "timer_getoverrun timer_delete";

// glibc falls back to clone and openat, whose flags a filter can read.
constexpr const char* kUnimplementedCalls = "clone3 openat2";

constexpr uint64_t kForbiddenCloneFlags = CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS |
                                          CLONE_NEWIPC | CLONE_NEWUSER | CLONE_NEWPID |
                                          CLONE_NEWNET | CLONE_PARENT;

// The kernel ignores the upper half of an int argument.
scmp_arg_cmp match_argument(unsigned index, uint64_t value, uint64_t mask = UINT32_MAX) {
  return {.arg = index, .op = SCMP_CMP_MASKED_EQ, .datum_a = mask, .datum_b = value};
}

void add_filter_rules(scmp_filter_ctx filter, uint32_t action, const char* names,
                      std::initializer_list<scmp_arg_cmp> conditions = {}) {
  std::istringstream words(names);
  for (std::string name; words >> name;) {
    if (seccomp_rule_add_array(filter, action, seccomp_syscall_resolve_name(name.c_str()),
                               conditions.size(), conditions.begin()) != 0) {
      throw Error(ErrorCode::kInternal, "libseccomp rejected the rule for " + name);
    }
  }
}

void add_conditional_rules(scmp_filter_ctx filter) {
  const auto allow_call = [&](const char* name, std::initializer_list<scmp_arg_cmp> conditions) {
    add_filter_rules(filter, SCMP_ACT_ALLOW, name, conditions);
  };
  // Before ABI 3, Landlock lets O_RDONLY | O_TRUNC truncate a file that is only readable.
  for (const auto& [name, index] : {std::pair{"open", 1U}, std::pair{"openat", 2U}}) {
    allow_call(name, {match_argument(index, 0, O_TRUNC)});
    allow_call(name, {match_argument(index, O_WRONLY, O_ACCMODE)});
    allow_call(name, {match_argument(index, O_RDWR, O_ACCMODE)});
  }
  // F_SETOWN and F_SETLEASE are absent: they signal or block other processes.
  for (const int command :
       {F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_GETLK, F_SETLK, F_SETLKW,
        F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_GETPIPE_SZ, F_SETPIPE_SZ, F_ADD_SEALS}) {
    allow_call("fcntl", {match_argument(1, command)});
  }
  for (const int request : {TCGETS, TIOCGWINSZ, FIONREAD, FIONBIO}) {
    allow_call("ioctl", {match_argument(1, request)});
  }
  // A datagram socket, even of a pair, can send to any address.
  constexpr uint64_t kSocketTypeMask = 0xf;
  allow_call("socketpair",
             {match_argument(0, AF_UNIX), match_argument(1, SOCK_STREAM, kSocketTypeMask)});
  allow_call("clone", {match_argument(0, 0, kForbiddenCloneFlags)});
  allow_call("prlimit64", {match_argument(0, 0)});
}

std::string compile_filter() {
  const std::unique_ptr<void, void (*)(void*)> filter(seccomp_init(SCMP_ACT_ERRNO(EPERM)),
                                                      seccomp_release);
  for (const char* names :
       {kMemoryCalls, kFileCalls, kEventCalls, kProcessCalls, kSignalAndTimeCalls}) {
    add_filter_rules(filter.get(), SCMP_ACT_ALLOW, names);
  }
  add_filter_rules(filter.get(), SCMP_ACT_ERRNO(ENOSYS), kUnimplementedCalls);
  add_conditional_rules(filter.get());

  const FileDescriptor buffer(memfd_create("seccomp", MFD_CLOEXEC));
  if (buffer.get() < 0 || seccomp_export_bpf(filter.get(), buffer.get()) != 0) {
    throw_system_error("compile the system call filter");
  }
  lseek(buffer.get(), 0, SEEK_SET);
  return read_descriptor(buffer.get(), "the system call filter");
}

}  // namespace

std::string get_system_call_name(uint64_t number) {
  const std::unique_ptr<char, void (*)(void*)> name(
      seccomp_syscall_resolve_num_arch(SCMP_ARCH_NATIVE, static_cast<int>(number)), std::free);
  return name ? name.get() : std::to_string(number);
}

const std::string& get_system_call_filter() {
  // Never destroyed, because another thread may start a process while the main thread exits.
  static const std::string* const kFilter = new std::string(compile_filter());
  return *kFilter;
}

}  // namespace heddle
