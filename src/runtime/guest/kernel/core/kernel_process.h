// The kernel model's state for each process. Unlike the program's memory, it is common to all of
// them, so one process can signal or end another.
#pragma once

#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/kernel/core/scheduling.h"
#include "runtime/guest/state.h"

namespace heddle::runtime {

inline constexpr uint32_t kSignalCount = 64;
// As KernelThread::process, for a thread whose number is free; see recycle_ended_processes.
inline constexpr ProcessId kNoProcess = kMaxThreadCount;

// The kernel's struct sigaction starts with the handler and has four words.
using SignalAction = std::array<uint64_t, 4>;

// The fields of a siginfo_t for a signal from another process.
struct SignalSource {
  int process_id;  // 0 if there is no such signal.
  int code;
  int status;
};

struct DescriptorTable;

struct alignas(kPageSize) KernelProcess {
  // A killed process runs no more code of the program, but has its resources until its exit step.
  enum class State : uint8_t { kRunning, kKilled, kZombie, kReaped };

  bool has_ended() const { return state >= State::kZombie; }

  State state;
  bool is_orphan;        // Its parent has ended.
  ThreadId exit_thread;  // While it is killed.
  bool has_executed;
  uint8_t parent_death_signal;
  bool may_be_exiting;  // See offer_incomplete_exit.
  timespec end_time;
  int wait_status;  // Once it has ended.
  ProcessId parent;

  ProcessId highest_process;  // Only in process 0: the highest ID so far.
  ProcessId group;
  ProcessId session;
  uint32_t fork_count;
  uint32_t sibling_index;    // The parent's fork_count when it has forked this one.
  uint32_t recycling_index;  // See recycle_ended_processes. In process 0, the last one assigned.
  uint32_t
      inherited_output_size;  // The bytes in the buffer of stdout that an ancestor has printed.
  int next_timer_id;
  uint32_t membarrier_commands;             // Those for which it has registered.
  int spawn_error;                          // Why posix_spawn could not execute the file.
  std::optional<ThreadId> spawning_thread;  // It waits for the first exec.
  OrderingClock exec_clock;
  OrderingClock exit_clock;
  OrderingClock child_clock;     // Of the ends of all its children.
  DescriptorTable* descriptors;  // Null in process 0, whose table is static.
  ThreadSet children;            // Those that it has not reaped.
  ThreadSet child_waiters;
  ThreadSet inherited_threads;  // Those of its ancestors whose stacks and heaps it has copied.
  uint64_t pending_signals;     // Those that every thread blocks.
  std::array<SignalAction, kSignalCount> signal_actions;
  std::array<SignalSource, kSignalCount> signal_sources;
};

extern std::array<KernelProcess, kMaxThreadCount> kernel_processes;

inline ProcessId get_current_process() { return get_kernel_thread().process; }

inline KernelProcess& get_kernel_process(ProcessId process = get_current_process()) {
  return kernel_processes[process];
}

inline bool is_own_thread(ThreadId thread) {
  return get_kernel_thread(thread).process == get_current_process();
}

// Whether the current process has the stack and the heap of `thread`.
inline bool has_thread_memory(ThreadId thread) {
  return is_own_thread(thread) || get_kernel_process().inherited_threads.contains(thread);
}

// As find_unfinished_thread, among the threads of `process`.
inline ThreadId find_process_thread(ProcessId process, ThreadId minimum = 0) {
  ThreadId thread = find_unfinished_thread(minimum);
  while (thread != ThreadSet::kEnd && get_kernel_thread(thread).process != process)
    thread = find_unfinished_thread(thread + 1);
  return thread;
}

// Of a thread, a process, a process group or a session.
inline int to_kernel_id(ThreadId number) { return kVirtualProcessId + static_cast<int>(number); }

}  // namespace heddle::runtime
