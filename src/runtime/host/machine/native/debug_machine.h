// The Machine for a debugger: each guest thread runs on its own kernel thread, which waits below
// the guest's frames in between, so the debugger lists every thread with its backtrace.
#pragma once

#include <array>
#include <atomic>
#include <functional>

#include "runtime/host/machine/native/native_machine.h"

namespace heddle::runtime {

class DebugMachine final : public NativeMachine {
 public:
  const SegmentResult& run_segment(ThreadId thread, const Context& context, Word reply) override;

  // Calls a function of support/debugger_hooks.h on the kernel thread of `thread`.
  void call_hook(ThreadId thread, const Context& context, void (*hook)(void*));

 private:
  struct KernelThread {
    DebugMachine* machine = nullptr;
    ThreadId id = 0;
    Context context;
  };

  // The scheduler runs on main's kernel thread, and passes each task to the thread concerned.
  void run_task(ThreadId thread, const std::function<void()>& task);
  void start_kernel_thread(ThreadId thread);
  void pass_turn(ThreadId from, ThreadId to);
  static void wait_for_turn(void* kernel_thread);
  static int serve_tasks(void* kernel_thread);

  std::array<KernelThread, kMaxThreadCount> kernel_threads_{{{this}}};
  std::atomic<ThreadId> turn_ = 0;
  const std::function<void()>* task_ = nullptr;
};

}  // namespace heddle::runtime
