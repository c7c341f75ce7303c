// Parents, process groups and sessions. Process 0 leads its own group and session.

#include <cerrno>
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/processes/processes.h"

namespace heddle::runtime {

namespace {

constexpr int kInitProcessId = 1;

// Another process may change the result of the call.
void begin_process_step() {
  if (guest_process.has_forked) begin_step(nullptr);
}

// `id` may be 0 for the caller.
std::optional<ProcessId> find_process(int id) {
  if (id == 0) return get_current_process();
  const ProcessId process = id - kVirtualProcessId;
  if (process >= kMaxThreadCount || !list_processes().contains(process)) return std::nullopt;
  return process;
}

int get_parent_id() {
  if (get_current_process() == 0) return kInitProcessId;
  // Process 0 ends only with the schedule.
  const KernelProcess& process = get_kernel_process();
  if (process.parent != 0) begin_step(nullptr);
  if (!process.is_orphan) return to_kernel_id(process.parent);
  get_kernel_process(process.parent).exit_clock.acquire();
  return kInitProcessId;
}

int get_leader_id(int id, ProcessId KernelProcess::*leader) {
  begin_process_step();
  const std::optional<ProcessId> process = find_process(id);
  if (!process && id < kVirtualProcessId)
    refuse_feature("getpgid or getsid of a process outside the test");
  return process ? to_kernel_id(get_kernel_process(*process).*leader) : -ESRCH;
}

bool has_group(ProcessId group, ProcessId session) {
  for (ProcessId member : list_processes()) {
    const KernelProcess& process = get_kernel_process(member);
    if (process.group == group && process.session == session) return true;
  }
  return false;
}

int set_process_group(int id, int group_id) {
  if (group_id < 0) return -EINVAL;
  begin_process_step();
  const ProcessId caller = get_current_process();
  const std::optional<ProcessId> target = find_process(id);
  if (!target || (*target != caller && !get_kernel_process().children.contains(*target)))
    return -ESRCH;
  KernelProcess& process = get_kernel_process(*target);
  const ProcessId group = group_id != 0 ? group_id - kVirtualProcessId : *target;
  // A test that a shell starts leads its group but not its session, so process 0 may keep its
  // group.
  if (process.session != get_kernel_process().session ||
      (process.session == *target && *target != 0) ||
      (group != *target && !has_group(group, process.session)))
    return -EPERM;
  process.group = group;
  if (*target != 0) wake_child_waiters(process.parent);
  return 0;
}

int create_session() {
  begin_process_step();
  const ProcessId caller = get_current_process();
  KernelProcess& process = get_kernel_process();
  if (has_group(caller, process.session)) return -EPERM;
  process.group = process.session = caller;
  if (caller != 0) wake_child_waiters(process.parent);
  return to_kernel_id(caller);
}

constexpr ModelledCall kProcessTable[] = {
    HEDDLE_CALL(getppid, kThread, get_parent_id),
    HEDDLE_CALL(getpgrp, kThread, [] { return get_leader_id(0, &KernelProcess::group); }),
    HEDDLE_CALL(getpgid, kThread, [](int id) { return get_leader_id(id, &KernelProcess::group); }),
    HEDDLE_CALL(getsid, kThread, [](int id) { return get_leader_id(id, &KernelProcess::session); }),
    HEDDLE_CALL(setpgid, kThread, set_process_group),
    HEDDLE_CALL(setsid, kThread, create_session),
};

}  // namespace

constinit const CallList kProcessCalls = kProcessTable;

ThreadSet list_processes() {
  ThreadSet processes{{1}};
  for (ThreadId thread = 1; thread <= get_kernel_process(0).highest_process; ++thread) {
    if (get_kernel_thread(thread).process == thread &&
        get_kernel_process(thread).state != KernelProcess::State::kReaped)
      processes.insert(thread);
  }
  return processes;
}

bool matches_selector(ProcessId process, int selector, ProcessId caller) {
  if (selector > 0) return selector == to_kernel_id(process);
  const ProcessId group = get_kernel_process(process).group;
  return selector == -1 || (selector == 0 ? group == get_kernel_process(caller).group
                                          : selector == -to_kernel_id(group));
}

}  // namespace heddle::runtime
