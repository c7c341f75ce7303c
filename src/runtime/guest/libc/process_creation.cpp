// posix_spawn, vfork and clone. glibc's versions run the child in its parent's memory or on another
// stack, whereas the model's child always has a copy.

#include <fcntl.h>
#include <sched.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <span>

#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/libc/cancellation_points.h"
#include "runtime/guest/libc/libc_wrapper.h"

namespace heddle::runtime {
namespace {

constexpr int kSpawnFailureExitCode = 127;

// glibc's struct __spawn_action.
struct SpawnAction {
  enum class Tag : int { kClose, kDuplicate, kOpen, kChangeDirectory, kEnterDirectory, kCloseFrom };

  Tag tag;
  union {
    struct {
      int descriptor;
      int new_descriptor;
    };
    struct {
      int descriptor;
      const char* path;
      int flags;
      mode_t mode;
    } open;
    const char* directory;
  };
};

// These two return false and set errno on a failure.
bool apply_action(const SpawnAction& action) {
  switch (action.tag) {
    case SpawnAction::Tag::kClose:
      return close(action.descriptor) == 0 || action.descriptor >= 0;
    case SpawnAction::Tag::kDuplicate:
      return action.descriptor == action.new_descriptor
                 ? fcntl(action.descriptor, F_SETFD, 0) == 0
                 : dup2(action.descriptor, action.new_descriptor) >= 0;
    case SpawnAction::Tag::kOpen: {
      close(action.open.descriptor);
      const int opened = open(action.open.path, action.open.flags, action.open.mode);
      return opened == action.open.descriptor ||
             (opened >= 0 && dup2(opened, action.open.descriptor) >= 0 && close(opened) == 0);
    }
    case SpawnAction::Tag::kChangeDirectory:
      return chdir(action.directory) == 0;
    case SpawnAction::Tag::kEnterDirectory:
      return fchdir(action.descriptor) == 0;
    case SpawnAction::Tag::kCloseFrom:
      return close_range(action.descriptor, UINT32_MAX, 0) == 0;
    default:
      refuse_feature("posix_spawn with an action on a terminal");
  }
}

bool apply_attributes(const posix_spawnattr_t& attributes) {
  const int flags = attributes.__flags;
  if ((flags & (POSIX_SPAWN_SETSCHEDPARAM | POSIX_SPAWN_SETSCHEDULER)) != 0) {
    refuse_feature("posix_spawn with a scheduling policy");
  }
  // No handler of the parent runs in the child.
  for (uint32_t signal = 1; signal <= kSignalCount; ++signal) {
    SignalAction& action = get_kernel_process().signal_actions[signal % kSignalCount];
    const bool is_reset = (flags & POSIX_SPAWN_SETSIGDEF) != 0 &&
                          sigismember(&attributes.__sd, static_cast<int>(signal)) == 1;
    if (is_reset || action[0] != to_address(SIG_IGN)) action = {};
  }
  return ((flags & POSIX_SPAWN_SETSID) == 0 || setsid() >= 0) &&
         ((flags & POSIX_SPAWN_SETPGROUP) == 0 || setpgid(0, attributes.__pgrp) == 0) &&
         ((flags & POSIX_SPAWN_SETSIGMASK) == 0 ||
          sigprocmask(SIG_SETMASK, &attributes.__ss, nullptr) == 0);
}

int spawn_process(decltype(&execve) execute, pid_t* id_pointer, const char* path,
                  const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* attributes,
                  char* const* arguments, char* const* environment) {
  std::span<const SpawnAction> action_list;
  if (check_array_read(actions) != nullptr) {
    action_list = {reinterpret_cast<const SpawnAction*>(actions->__actions),
                   static_cast<size_t>(actions->__used)};
  }
  check_array_read(attributes);
  int cancellation_state = 0;
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancellation_state);
  const auto id = static_cast<pid_t>(fork_until_exec());
  if (id == 0) {
    if (apply_attributes(attributes != nullptr ? *attributes : posix_spawnattr_t{}) &&
        std::ranges::all_of(action_list, apply_action)) {
      execute(path, arguments, environment);
    }
    get_kernel_process().spawn_error = errno;
    _exit(kSpawnFailureExitCode);
  }
  const int error = get_kernel_process(id - kVirtualProcessId).spawn_error;
  if (error != 0) waitpid(id, nullptr, 0);
  if (error == 0 && id_pointer != nullptr) *check_array_write(id_pointer) = id;
  pthread_setcancelstate(cancellation_state, nullptr);
  deliver_signals(0);
  return error;
}

}  // namespace

HEDDLE_REPLACEMENT(int, posix_spawn, pid_t* id, const char* path,
                   const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* attributes,
                   char* const* arguments, char* const* environment) {
  return spawn_process(execve, id, path, actions, attributes, arguments, environment);
}

HEDDLE_REPLACEMENT(int, posix_spawnp, pid_t* id, const char* name,
                   const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* attributes,
                   char* const* arguments, char* const* environment) {
  return spawn_process(execvpe, id, name, actions, attributes, arguments, environment);
}

// A child whose exec has failed may have left the error in its parent's variables.
HEDDLE_REPLACEMENT(pid_t, vfork, void) {
  const auto id = static_cast<pid_t>(fork_until_exec());
  if (id == 0) return 0;
  const KernelProcess& child = get_kernel_process(id - kVirtualProcessId);
  if (!child.has_executed && WIFEXITED(child.wait_status)) {
    refuse_feature("a child of vfork that exits without exec");
  }
  deliver_signals(0);
  return id;
}

// The child needs no stack of its own, since it has a copy of its parent's.
HEDDLE_REPLACEMENT(int, clone, int (*routine)(void*), void* /*stack*/, int flags, void* argument) {
  if (flags != SIGCHLD) refuse_feature("clone with other flags than SIGCHLD");
  const auto id = static_cast<int>(fork_process(nullptr, nullptr));
  if (id == 0) _exit(routine(argument));
  report_restriction(kForkRestriction);
  return id;
}

}  // namespace heddle::runtime
