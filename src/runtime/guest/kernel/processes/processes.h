// The life of processes: fork, exit, death by a signal, and wait.
#pragma once

#include "runtime/guest/kernel/core/kernel_process.h"

namespace heddle::runtime {

// Returns the child's ID in the parent and 0 in the child. Each stores the child's ID through its
// pointer, unless that is null. The caller must keep no reference to its GuestThread or
// KernelThread.
int64_t fork_process(int* id_in_parent, int* id_in_child);

// As fork_process, but the parent returns only once the child has executed a file or has ended.
int64_t fork_until_exec();

// The process starts to use something that works only without fork, which `refusal` describes.
void forbid_fork(const char* refusal);

// exit_group in any process but 0.
[[noreturn]] void exit_child(int exit_code);

// Ends the running child `process` with `wait_status`. Another process than the caller's stops at
// once, and exits in a step of its own. leave_ended_process must follow.
void kill_process(ProcessId process, int wait_status);

// For a failure of `process` by `signal`, at the caller's position.
ChildFailure classify_failure(ProcessId process, int signal);

// Whether the current process has a handler for any signal.
bool has_signal_handler();

// Whether `parent` ignores SIGCHLD or has set SA_NOCLDWAIT.
bool discards_child_statuses(const KernelProcess& parent);

// Returns only if the current process has not ended.
void leave_ended_process();

// Until this many threads exist, recycling would only add inputs to segments.
inline constexpr ThreadId kRecyclingThreadCount = 128;

// Frees the thread numbers of the reaped processes that nothing refers to. It precedes the creation
// of a thread or a process.
void recycle_ended_processes();

// The running processes and the zombies. It makes no request, so a step hook may call it.
ThreadSet list_processes();

// `selector` is the first argument of kill or wait4, in a call of `caller`.
bool matches_selector(ProcessId process, int selector, ProcessId caller = get_current_process());

// Wakes the threads of `parent` whose wait for a child has a result.
void wake_child_waiters(ProcessId parent);

// Returns the si_code and the si_status of a child that has ended.
SignalSource describe_child_end(ProcessId child);

}  // namespace heddle::runtime
