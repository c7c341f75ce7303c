// The end of a child, by an exit, a signal or a failure.

#include <sys/wait.h>
#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/signal_timers.h"
#include "runtime/guest/kernel/signals.h"

namespace heddle::runtime {

namespace {

void release_thread_files(ThreadId thread) {
  KernelThread& state = get_kernel_thread(thread);
  if (state.command_files != nullptr) refuse_feature("the end of a process that waits in `system`");
  state.is_waiting = false;
  const size_t count =
      std::min<size_t>(std::exchange(state.held_file_count, 0), state.held_files.size());
  for (OpenFile* file : std::span(state.held_files).first(count)) file->drop_reference();
}

// Its arena, its ports and the mappings in its slot stay in use.
void reset_kernel_thread(KernelThread& thread) {
  thread.process = kNoProcess;
  thread.command_files = nullptr;
  thread.current_call = nullptr;
  thread.pending_signals = thread.awaited_signals = 0;
  thread.saved_signal_mask.reset();
  thread.awaited_lock_owner.reset();
  thread.alternate_stack = {};
  thread.is_interrupted = thread.is_before_call = thread.is_in_cancellation_point =
      thread.is_resolving_name = thread.has_fork_step = false;
}

// init adopts them, and reaps them as soon as they end.
void orphan_children(ProcessId parent) {
  for (const ThreadSet children = std::exchange(get_kernel_process(parent).children, {});
       ProcessId child : children) {
    KernelProcess& process = get_kernel_process(child);
    process.is_orphan = true;
    if (process.state == KernelProcess::State::kZombie)
      process.state = KernelProcess::State::kReaped;
    if (process.parent_death_signal != 0)
      send_signal(child, process.parent_death_signal, {to_kernel_id(parent), SI_USER});
  }
}

void notify_parent(ProcessId child) {
  KernelProcess& process = get_kernel_process(child);
  KernelProcess& parent = get_kernel_process(process.parent);
  const bool is_ignored = parent.signal_actions[SIGCHLD][0] == to_address(SIG_IGN);
  if (process.is_orphan || discards_child_statuses(parent)) {
    process.state = KernelProcess::State::kReaped;
    parent.children.erase(child);
  }
  if (process.is_orphan) return;
  parent.child_clock.release();
  wake_child_waiters(process.parent);
  if (!is_ignored) send_signal(process.parent, SIGCHLD, describe_child_end(child));
}

void for_each_process_thread(ProcessId process, auto visit) {
  for (ThreadId thread = 1, count = count_threads(); thread < count; ++thread) {
    if (get_kernel_thread(thread).process == process) visit(thread);
  }
}

void end_current_process(int wait_status) {
  const ProcessId process = get_current_process();
  KernelProcess& state = get_kernel_process();
  state.state = KernelProcess::State::kZombie;
  state.wait_status = wait_status;
  record_hidden_change();
  call_service(Service::kEndProcess, nullptr, process);
  for_each_process_thread(process, release_thread_files);
  delete_timers(process);
  release_mappings();
  state.may_be_exiting = close_all_descriptors();
  if (state.may_be_exiting) state.end_time = read_file_time();
  state.exit_clock.release();
  orphan_children(process);
  notify_parent(process);
}

}  // namespace

bool discards_child_statuses(const KernelProcess& parent) {
  const auto& [handler, flags, restorer, mask] = parent.signal_actions[SIGCHLD];
  return handler == to_address(SIG_IGN) || (flags & SA_NOCLDWAIT) != 0;
}

void kill_process(ProcessId process, int wait_status) {
  if (process == get_current_process()) return end_current_process(wait_status);
  constexpr int kSignalExitCode = 128;  // As in a shell. Only a trace shows it.
  KernelProcess& state = get_kernel_process(process);
  state.state = KernelProcess::State::kKilled;
  state.wait_status = wait_status;
  for_each_process_thread(process,
                          [](ThreadId thread) { get_kernel_thread(thread).is_waiting = false; });
  record_hidden_change();
  state.exit_thread =
      call_service(Service::kStopProcess, nullptr, process, kSignalExitCode + wait_status);
}

ChildFailure classify_failure(ProcessId process, int signal) {
  if (process == 0) return ChildFailure::kBug;
  return static_cast<ChildFailure>(
      call_service(Service::kClassifyFailure, nullptr, process, signal));
}

void recycle_ended_processes() {
  // A program may still use the ID of a child that it has reaped, and Linux reuses none so soon.
  constexpr uint32_t kQuarantineForkCount = 32;
  constexpr ThreadId kMaxQuarantineThreadCount = 192;
  const ThreadId count = count_threads();
  if (count < kRecyclingThreadCount) return;
  ThreadId used_count = 0;
  for (ThreadId thread = 0; thread < count; ++thread)
    used_count += get_kernel_thread(thread).process != kNoProcess;
  ThreadSet used_ids{{1}};
  used_ids.insert(get_current_process());
  for (ProcessId process : list_processes()) {
    const KernelProcess& state = get_kernel_process(process);
    for (const ProcessId id : {process, state.parent, state.group, state.session})
      used_ids.insert(id);
    if (state.has_ended()) continue;
    for (ThreadId thread : state.inherited_threads)
      used_ids.insert(get_kernel_thread(thread).process);
  }
  for (ProcessId process = 1; process < count && used_count <= kMaxQuarantineThreadCount;
       ++process) {
    const uint32_t age =
        get_kernel_process(0).recycling_index - get_kernel_process(process).recycling_index;
    if (get_kernel_thread(process).process == process && age < kQuarantineForkCount)
      used_ids.insert(process);
  }
  for (ThreadId thread = 1; thread < count; ++thread) {
    const ProcessId process = get_kernel_thread(thread).process;
    if (process == kNoProcess || used_ids.contains(process)) continue;

    if (process == thread) {
      clear_bytes(&get_kernel_process(process), sizeof(KernelProcess));
      call_service(Service::kRecycleProcess, nullptr, process);
    }
    reset_kernel_thread(get_kernel_thread(thread));
  }
}

void leave_ended_process() {
  if (get_kernel_process().state != KernelProcess::State::kRunning)
    call_service(Service::kLeaveProcess);
}

void exit_child(int exit_code) {
  heddle_call_host({.operation = OperationKind::kProcessExit}, 0, exit_code, kDeferredExit);
  end_current_process(W_EXITCODE(exit_code, 0));
  end_schedule(Service::kLeaveProcess, nullptr);
}

// The host resumes a thread here, on the stack of its process's number, for the exit of a killed
// process or after an expected failure. In the second case, `signal` is 0 for
// ChildFailure::kHidden.
extern "C" [[noreturn]] void heddle_end_failed_process(int signal) {
  const KernelProcess& process =
      get_kernel_process(kThreadAreas.get_slot_index(to_address(__builtin_frame_address(0))));
  if (process.state == KernelProcess::State::kKilled) {
    current_thread_id = process.exit_thread;  // The thread may not have started.
    signal = process.wait_status;
    for_each_process_thread(get_current_process(), [](ThreadId thread) {
      const KernelThread& state = get_kernel_thread(thread);
      if (state.current_call != nullptr && !state.has_made_step)
        offer_partial_write(*state.current_call);
    });
  } else if (signal != 0 && signal != SIGABRT &&
             process.signal_actions[signal][0] > to_address(SIG_IGN)) {
    refuse_feature("a signal handler (sigaction) for a fault in a child");
  }
  end_current_process(signal);
  end_schedule(Service::kLeaveProcess, nullptr);
}

}  // namespace heddle::runtime
