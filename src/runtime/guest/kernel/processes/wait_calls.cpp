// wait4 and waitid.

#include <sys/resource.h>
#include <sys/wait.h>
#include <cerrno>
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/user_memory.h"
#include "runtime/guest/kernel/machine_identity.h"
#include "runtime/guest/kernel/processes/processes.h"

namespace heddle::runtime {

namespace {

// No child stops, and all have the exit signal SIGCHLD.
constexpr uint32_t kCommonOptions =
    WNOHANG | WCONTINUED | WSTOPPED | __WNOTHREAD | __WCLONE | __WALL;

// Returns the oldest zombie among the selected children of `parent`, 0 if they are all running, or
// -ECHILD if there are none.
int find_ended_child(ProcessId parent, int selector) {
  int result = -ECHILD;
  for (ProcessId child : get_kernel_process(parent).children) {
    if (!matches_selector(child, selector, parent)) continue;
    result = std::max(result, 0);
    const KernelProcess& process = get_kernel_process(child);
    if (process.state == KernelProcess::State::kZombie &&
        (result == 0 || process.sibling_index < get_kernel_process(result).sibling_index))
      result = static_cast<int>(child);
  }
  return result;
}

// Linux closes a child's descriptors before it becomes a zombie, so a parent that has seen the end
// of a pipe may still get 0 from WNOHANG. That is a deviation of the first wait, unless time has
// passed or SIGCHLD may have told the parent.
bool offer_incomplete_exit(KernelProcess& child) {
  const bool sees_signal = get_kernel_process().signal_actions[SIGCHLD][0] != 0 ||
                           (get_kernel_thread().blocked_signals >> (SIGCHLD - 1) & 1) != 0;
  return child.may_be_exiting && !sees_signal &&
         to_nanoseconds(child.end_time) == to_nanoseconds(read_file_time()) &&
         offer_deviation(ChoiceKind::kSpuriousEvent);
}

// Returns as find_ended_child, or another error.
int wait_for_child(int selector, uint32_t options) {
  if ((options & __WNOTHREAD) != 0) refuse_feature("wait with __WNOTHREAD");
  if ((options & (__WCLONE | __WALL)) == __WCLONE) return -ECHILD;
  const ProcessId parent = get_current_process();
  const bool may_block = (options & WNOHANG) == 0;
  // Like a join, a call that blocks has no step before it is enabled. A handler needs that step,
  // since it may run before the call or interrupt it.
  if (!may_block || find_ended_child(parent, selector) != 0 || has_signal_handler())
    begin_step(nullptr);
  int child = 0;
  while ((child = find_ended_child(parent, selector)) == 0 && may_block) {
    begin_message("wait for ").append_text(selector > 0 ? "process " : "a child");
    if (selector > 0) get_kernel_thread().message.append_number(selector);
    get_kernel_thread().child_selector = selector;
    const int error = wait_in_queue(get_kernel_process().child_waiters);
    if (error != 0 && find_ended_child(parent, selector) == 0)
      return error == -EINTR ? -kRestartError : error;
  }
  if (child < 0) get_kernel_process().child_clock.acquire();
  if (child <= 0) return child;
  const bool is_exiting = !may_block && offer_incomplete_exit(get_kernel_process(child));
  get_kernel_process(child).may_be_exiting = false;
  if (is_exiting) return 0;
  get_kernel_process(child).exit_clock.acquire();
  if ((options & WNOWAIT) == 0) {
    get_kernel_process(child).state = KernelProcess::State::kReaped;
    get_kernel_process().children.erase(child);
    wake_child_waiters(parent);
  }
  return child;
}

int wait_for_status(int selector, int* status, uint32_t options, rusage* usage) {
  if ((options & ~kCommonOptions) != 0) return -EINVAL;
  const int child = wait_for_child(selector, options);
  if (child <= 0) return child;
  if (status != nullptr && store_to_user(status, get_kernel_process(child).wait_status) != 0)
    return -EFAULT;
  return usage != nullptr && store_to_user(usage, {}) != 0 ? -EFAULT : to_kernel_id(child);
}

int wait_for_information(int type, int id, siginfo_t* result, uint32_t options, rusage* usage) {
  if ((options & ~(kCommonOptions | WEXITED | WNOWAIT)) != 0 ||
      (options & (WEXITED | WSTOPPED | WCONTINUED)) == 0)
    return -EINVAL;
  if ((options & WEXITED) == 0) refuse_feature("waitid without WEXITED");
  if ((type != P_ALL && type != P_PID && type != P_PGID) || (type == P_PID && id <= 0) ||
      (type == P_PGID && id < 0))
    return -EINVAL;
  if (type == P_PGID && id == 1) return -ECHILD;
  const int child = wait_for_child(type == P_ALL ? -1 : type == P_PID ? id : -id, options);
  if (child < 0) return child;
  siginfo_t information{};
  if (child != 0) {
    const SignalSource source = describe_child_end(child);
    information.si_signo = SIGCHLD;
    information.si_code = source.code;
    information.si_pid = source.process_id;
    information.si_uid = kVirtualUserId;
    information.si_status = source.status;
    if (usage != nullptr && store_to_user(usage, {}) != 0) return -EFAULT;
  }
  return result != nullptr ? store_to_user(result, information) : 0;
}

constexpr ModelledCall kWaitTable[] = {
    HEDDLE_CALL(wait4, kThread, wait_for_status),
    HEDDLE_CALL(waitid, kThread, wait_for_information),
};

}  // namespace

constinit const CallList kWaitCalls = kWaitTable;

bool has_signal_handler() {
  return std::ranges::any_of(get_kernel_process().signal_actions, [](const SignalAction& action) {
    return action[0] > to_address(SIG_IGN);
  });
}

void wake_child_waiters(ProcessId parent) {
  for (ThreadId waiter : get_kernel_process(parent).child_waiters) {
    if (find_ended_child(parent, get_kernel_thread(waiter).child_selector) != 0)
      wake_thread(waiter);
  }
}

SignalSource describe_child_end(ProcessId child) {
  const int status = get_kernel_process(child).wait_status;
  return WIFEXITED(status) ? SignalSource{to_kernel_id(child), CLD_EXITED, WEXITSTATUS(status)}
                           : SignalSource{to_kernel_id(child), CLD_KILLED, WTERMSIG(status)};
}

}  // namespace heddle::runtime
