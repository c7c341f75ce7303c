#include "runtime/host/machine/native/debug_machine.h"

#include <linux/futex.h>
#include <sched.h>

#include "runtime/guest/state.h"
#include "runtime/host/machine/native/signals.h"
#include "runtime/host/support/debugger_hooks.h"

// The runtime replaces `clone` for the program.
extern "C" int call_libc_clone(int (*)(void*), void*, int, void*, ...) asm("__clone");

namespace heddle::runtime {
namespace {

// The debugger finds thread-local variables through the %fs base, which is main's after a segment.
void select_guest_tls(ThreadId thread, const Context& context) {
  asm volatile(
      "wrfsbase %0"
      :
      : "r"(get_descriptor_address(get_thread_area(thread, context), context.tls_source_thread)));
}

}  // namespace

const SegmentResult& DebugMachine::run_segment(ThreadId thread, const Context& context,
                                               Word reply) {
  const SegmentResult* result = nullptr;
  run_task(thread, [&] {
    result = &NativeMachine::run_segment(thread, context, reply);
    kernel_threads_[thread].context = result->context;
    select_guest_tls(thread, context);
  });
  return *result;
}

void DebugMachine::call_hook(ThreadId thread, const Context& context, void (*hook)(void*)) {
  kernel_threads_[thread].context = context;
  run_task(thread, [&] {
    select_guest_tls(thread, context);
    notify_debugger(hook, context);
  });
}

void DebugMachine::run_task(ThreadId thread, const std::function<void()>& task) {
  if (thread == 0) return task();
  // Starting them in order keeps the debugger's thread numbers one above Heddle's.
  for (ThreadId next = 1; next <= thread; ++next) {
    if (kernel_threads_[next].machine == nullptr) start_kernel_thread(next);
  }
  task_ = &task;
  pass_turn(0, thread);
}

void DebugMachine::start_kernel_thread(ThreadId thread) {
  kernel_threads_[thread] = {
      this, thread, {.rsp = get_stack_range(thread).end, .rip = to_address(heddle_thread_entry)}};
  const int flags = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SETTLS;
  if (call_libc_clone(serve_tasks, reserve_host_memory(kMebibyte) + kMebibyte, flags,
                      &kernel_threads_[thread], nullptr, get_thread_pointer(thread)) < 0) {
    exit_with_error("cannot start a kernel thread");
  }
}

void DebugMachine::pass_turn(ThreadId from, ThreadId to) {
  // The turn passes from below the context: the debugger may stop the process right afterwards.
  struct Handoff {
    KernelThread* from;
    ThreadId to;
  } handoff{&kernel_threads_[from], to};
  heddle_call_below_context(
      &handoff,
      [](void* argument) {
        const auto [waiter, next] = *static_cast<Handoff*>(argument);
        waiter->machine->turn_ = next;
        call_kernel(SYS_futex, &waiter->machine->turn_, FUTEX_WAKE_PRIVATE, kMaxThreadCount);
        wait_for_turn(waiter);
      },
      &handoff.from->context);
}

void DebugMachine::wait_for_turn(void* kernel_thread) {
  const auto& self = *static_cast<KernelThread*>(kernel_thread);
  for (ThreadId turn = 0; (turn = self.machine->turn_) != self.id;) {
    call_kernel(SYS_futex, &self.machine->turn_, FUTEX_WAIT_PRIVATE, turn, 0);
  }
}

int DebugMachine::serve_tasks(void* kernel_thread) {
  const auto& self = *static_cast<KernelThread*>(kernel_thread);
  intercept_system_calls();
  wait_for_turn(kernel_thread);
  while (true) {
    (*self.machine->task_)();
    self.machine->pass_turn(self.id, 0);
  }
}

}  // namespace heddle::runtime
