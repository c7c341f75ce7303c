#include "runtime/guest/kernel/signals.h"

#include <ucontext.h>

#include <csignal>
#include <cstring>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/descriptors/polling.h"
#include "runtime/guest/kernel/machine_identity.h"
#include "runtime/guest/kernel/modelled_calls.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/signal_timers.h"
#include "runtime/guest/sync/threads.h"

namespace heddle::runtime {
namespace {

constexpr uint32_t kMaxSignal = kSignalCount;
constexpr uint32_t kFirstQueuedSignal = 32;

constexpr uint64_t to_mask(int signal) { return uint64_t{1} << (signal - 1); }

constexpr uint64_t kUnblockableSignals = to_mask(SIGKILL) | to_mask(SIGSTOP);
constexpr uint64_t kSignalsIgnoredByDefault =
    to_mask(SIGCHLD) | to_mask(SIGCONT) | to_mask(SIGURG) | to_mask(SIGWINCH);
constexpr uint64_t kStopSignals =
    to_mask(SIGSTOP) | to_mask(SIGTSTP) | to_mask(SIGTTIN) | to_mask(SIGTTOU);
// Programs raise these to report a failure.
constexpr uint64_t kFailureSignals =
    to_mask(SIGABRT) | to_mask(SIGSEGV) | to_mask(SIGTRAP) | to_mask(SIGFPE);

// The layout of SignalAction.
struct KernelAction {
  uint64_t handler;
  uint64_t flags;
  uint64_t restorer;
  uint64_t mask;
};

SignalAction& get_action(int signal, ProcessId process = get_current_process()) {
  return get_kernel_process(process).signal_actions[signal % kMaxSignal];
}

bool is_ignored(int signal, ProcessId process = get_current_process()) {
  const uint64_t handler = get_action(signal, process)[0];
  return handler == to_address(SIG_IGN) ||
         (handler == 0 && (to_mask(signal) & kSignalsIgnoredByDefault) != 0);
}

// A test framework has one handler for SIGSEGV and other fatal signals, which only prints them.
bool has_program_handler(int signal) {
  const uint64_t handler = get_action(signal)[0];
  return handler > to_address(SIG_IGN) &&
         (guest_configuration.failure_formats == 0 || handler != get_action(SIGSEGV)[0] ||
          handler != get_action(SIGILL)[0]);
}

// Returns only if `process` is a child. The caller must then use leave_ended_process.
void apply_default_action(int signal, ProcessId process, bool is_from_other_process) {
  if ((to_mask(signal) & kStopSignals) != 0) refuse_feature("a signal that stops the process");
  const bool is_failure = (to_mask(signal) & kFailureSignals) != 0 || signal == SIGALRM;
  // The death of a child is no bug if the test has asked for it.
  if (process != 0 && (is_from_other_process || !(is_failure || signal == SIGPIPE)))
    return kill_process(process, signal);
  if (const ChildFailure failure = classify_failure(process, signal); failure != ChildFailure::kBug)
    return kill_process(process, failure == ChildFailure::kHidden ? 0 : signal);
  if (is_failure) end_schedule(Service::kCrash, nullptr, signal, signal == SIGALRM ? process : 0);
  // The host needs the number, because this signal stands for a failed check of a write.
  if (signal == SIGPIPE) end_schedule(Service::kCrash, "terminated by signal 13 (SIGPIPE)", signal);
  Message& message = begin_message("terminated by signal ").append_number(signal);
  if (const char* name = sigabbrev_np(signal))
    message.append_text(" (SIG").append_text(name).append_text(")");
  report_crash(message);
}

[[noreturn]] void end_by_signal(int signal, bool is_from_other_process) {
  apply_default_action(signal, get_current_process(), is_from_other_process);
  leave_ended_process();
  __builtin_trap();
}

// `pending` is a set of `process` or of one of its threads.
void add_pending_signal(ProcessId process, uint64_t& pending, uint32_t signal,
                        const SignalSource& source) {
  if (signal >= kFirstQueuedSignal && (pending & to_mask(signal)) != 0) {
    refuse_feature("several pending instances of a real-time signal");
  }
  if ((pending & to_mask(signal)) == 0)
    get_kernel_process(process).signal_sources[signal % kMaxSignal] = source;
  pending |= to_mask(signal);
  call_service(Service::kRelease, &pending);
}

// Removes the lowest pending signal in `mask`, and describes it. Returns false if there is none.
bool take_pending_signal(uint64_t mask, siginfo_t& information) {
  KernelProcess& process = get_kernel_process();
  for (uint64_t* pending : {&get_kernel_thread().pending_signals, &process.pending_signals}) {
    if ((*pending & mask) == 0) continue;
    information.si_signo = std::countr_zero(*pending & mask) + 1;
    information.si_code = pending == &process.pending_signals ? SI_USER : SI_TKILL;
    information.si_pid = to_kernel_id(get_current_process());
    information.si_status = 0;
    if (SignalSource& source = process.signal_sources[information.si_signo % kMaxSignal];
        source.process_id != 0) {
      information.si_pid = std::exchange(source.process_id, 0);
      information.si_code = source.code;
      information.si_status = source.status;
    }
    information.si_uid = kVirtualUserId;
    if (!take_timer_signal(pending, information)) *pending &= ~to_mask(information.si_signo);
    call_service(Service::kAcquire, pending);
    return true;
  }
  return false;
}

bool accepts_signal(ThreadId thread, int signal) {
  return ((~get_kernel_thread(thread).blocked_signals | get_kernel_thread(thread).awaited_signals) &
          to_mask(signal)) != 0;
}

SignalSource describe_sender(ProcessId receiver, int code) {
  const ProcessId sender = get_current_process();
  return sender != receiver ? SignalSource{to_kernel_id(sender), code} : SignalSource{};
}

// The caller must use leave_ended_process afterwards.
void post_signal(ThreadId thread, int signal, const SignalSource& source = {}) {
  KernelThread& target = get_kernel_thread(thread);
  const bool is_blocked = (get_kernel_thread(thread).blocked_signals & to_mask(signal)) != 0;
  if (get_kernel_process(target.process).state != KernelProcess::State::kRunning) return;
  if (!is_blocked && is_ignored(signal, target.process)) return;
  if (!is_blocked && get_action(signal, target.process)[0] == 0)
    return apply_default_action(signal, target.process, source.process_id != 0);
  add_pending_signal(target.process, target.pending_signals, signal, source);
  if (thread == current_thread_id || !accepts_signal(thread, signal)) return;
  if (target.is_waiting || is_blocked) return wake_thread(thread);
  interrupt_thread(thread);
}

// Makes the step of a call that sends `signal`, which may be 0, if it needs one.
void begin_sending(uint32_t signal, bool is_to_own_process) {
  if (is_to_own_process && signal == 0) return;
  if (is_to_own_process &&
      (to_mask(signal) & kFailureSignals & ~get_kernel_thread().blocked_signals) != 0 &&
      !is_ignored(signal) && !has_program_handler(signal)) {
    end_by_signal(signal, false);
  }
  if (is_to_own_process || guest_process.has_forked) begin_step(nullptr);
}

int signal_thread(int process_id, int thread_id, uint32_t signal) {
  if (signal > kMaxSignal) return -EINVAL;
  begin_sending(signal, process_id == to_kernel_id(get_current_process()));
  const ThreadId thread = thread_id - kVirtualProcessId;
  if (thread >= kMaxThreadCount || to_kernel_id(get_kernel_thread(thread).process) != process_id ||
      find_unfinished_thread(thread) != thread)
    return -ESRCH;
  if (signal != 0)
    post_signal(thread, signal, describe_sender(get_kernel_thread(thread).process, SI_TKILL));
  leave_ended_process();
  return 0;
}

// Like Linux, this prefers the main thread. Returns ThreadSet::kEnd if all threads block `signal`.
ThreadId find_receiver(ProcessId process, int signal) {
  if (process != 0 && find_unfinished_thread(process) == process && accepts_signal(process, signal))
    return process;
  ThreadId thread = find_process_thread(process);
  while (thread != ThreadSet::kEnd && !accepts_signal(thread, signal))
    thread = find_process_thread(process, thread + 1);
  return thread;
}

uint64_t& get_pending_set(ProcessId process, ThreadId receiver) {
  return receiver == ThreadSet::kEnd ? get_kernel_process(process).pending_signals
                                     : get_kernel_thread(receiver).pending_signals;
}

void post_to_receiver(ProcessId process, ThreadId receiver, int signal,
                      const SignalSource& source = {}) {
  if (receiver != ThreadSet::kEnd) return post_signal(receiver, signal, source);
  // Only the threads of the kernel model block these two.
  if ((to_mask(signal) & kUnblockableSignals) != 0)
    return apply_default_action(signal, process, true);
  add_pending_signal(process, get_kernel_process(process).pending_signals, signal, source);
}

int signal_processes(int selector, uint32_t signal) {
  if (signal > kMaxSignal) return -EINVAL;
  const ProcessId sender = get_current_process();
  begin_sending(signal, selector != -1 && matches_selector(sender, selector));
  int result = -ESRCH;
  for (ProcessId process : list_processes()) {
    if (!matches_selector(process, selector) || (selector == -1 && process == sender)) continue;
    result = 0;
    if (signal == 0) continue;
    if (get_kernel_process(process).has_ended()) call_service(Service::kRecordKill);
    send_signal(process, signal, describe_sender(process, SI_USER));
  }
  leave_ended_process();
  return result;
}

int exchange_action(uint32_t signal, const SignalAction* action, SignalAction* old_action) {
  if (signal == 0 || signal > kMaxSignal ||
      (action != nullptr && (to_mask(signal) & kUnblockableSignals) != 0))
    return -EINVAL;
  const SignalAction previous = get_action(signal);
  if (action != nullptr) {
    if (const int error = load_from_user(get_action(signal), action)) return error;
    if (is_ignored(signal)) {
      get_kernel_thread().pending_signals &= ~to_mask(signal);
      get_kernel_process().pending_signals &= ~to_mask(signal);
    }
  }
  return old_action != nullptr ? store_to_user(old_action, previous) : 0;
}

int exchange_mask(int mode, const uint64_t* pointer, uint64_t* old_mask) {
  uint64_t& blocked = get_kernel_thread().blocked_signals;
  const uint64_t previous = blocked;
  if (pointer != nullptr) {
    uint64_t mask = 0;
    if (const int error = load_from_user(mask, pointer)) return error;
    if (mode != SIG_BLOCK && mode != SIG_UNBLOCK && mode != SIG_SETMASK) return -EINVAL;
    if (mode == SIG_BLOCK) mask |= previous;
    if (mode == SIG_UNBLOCK) mask = previous & ~mask;
    blocked = mask & ~kUnblockableSignals;
  }
  return old_mask != nullptr ? store_to_user(old_mask, previous) : 0;
}

int suspend_thread(const uint64_t* mask) {
  begin_step(nullptr);
  int error = set_call_signal_mask(mask);
  begin_wait_description();
  while (error == 0) error = wait_for_wakeup();
  return error;
}

int wait_for_signal(const uint64_t* set, siginfo_t* result, const timespec* duration) {
  uint64_t mask = 0;
  if (const int error = load_from_user(mask, set)) return error;
  EventTimeout timeout;
  if (const int error = timeout.load_duration(duration)) return error;
  siginfo_t information{};
  while (!take_pending_signal(mask, information)) {
    if (timeout.has_expired()) return -EAGAIN;
    begin_wait_description();
    get_kernel_thread().awaited_signals = mask;
    const int error = timeout.wait_for_event(kNeverNs);
    get_kernel_thread().awaited_signals = 0;
    if (error != 0) return error;
  }
  return result != nullptr && store_to_user(result, information) != 0 ? -EFAULT
                                                                      : information.si_signo;
}

int list_pending_signals(uint64_t* set) {
  return store_to_user(set,
                       get_kernel_thread().pending_signals | get_kernel_process().pending_signals);
}

bool is_on_alternate_stack() {
  return get_kernel_thread().alternate_stack.contains(to_address(__builtin_frame_address(0)));
}

int exchange_alternate_stack(const stack_t* pointer, stack_t* old_stack) {
  constexpr size_t kMinStackSize = 2048;  // The kernel's MINSIGSTKSZ.
  KernelThread& thread = get_kernel_thread();
  const AddressRange previous = thread.alternate_stack;
  if (pointer != nullptr) {
    stack_t stack{};
    if (const int error = load_from_user(stack, pointer)) return error;
    if (is_on_alternate_stack()) return -EPERM;
    if (stack.ss_flags < 0) refuse_feature("sigaltstack with SS_AUTODISARM");
    if (stack.ss_flags > SS_DISABLE) return -EINVAL;
    if (stack.ss_flags != SS_DISABLE && stack.ss_size < kMinStackSize) return -ENOMEM;
    const uint64_t begin = to_address(stack.ss_sp);
    thread.alternate_stack =
        stack.ss_flags == SS_DISABLE ? AddressRange{} : AddressRange{begin, begin + stack.ss_size};
  }
  const int flags = (previous.size() == 0 ? SS_DISABLE : 0) |
                    (pointer == nullptr && is_on_alternate_stack() ? SS_ONSTACK : 0);
  return old_stack != nullptr
             ? store_to_user(old_stack, {to_pointer(previous.begin), flags, previous.size()})
             : 0;
}

// Calls `handler` with the first three arguments. `stack_end` is a multiple of 16.
[[gnu::naked, gnu::noinline]] void call_on_stack(int /*signal*/, siginfo_t* /*information*/,
                                                 void* /*context*/, uint64_t /*handler*/,
                                                 uint64_t /*stack_end*/) {
  asm(R"(push %rbp
         .cfi_def_cfa_offset 16
         .cfi_offset %rbp, -16
         mov %rsp, %rbp
         .cfi_def_cfa_register %rbp
         mov %r8, %rsp
         call *%rcx
         leave
         .cfi_def_cfa %rsp, 8
         ret)");
}

// Returns whether a call that ended with `result` restarts.
[[gnu::noinline]] bool run_handlers(int64_t result) {
  bool is_restarted = result == -EINTR || result == -kRestartError;
  CommandFiles* command_files = std::exchange(get_kernel_thread().command_files, nullptr);
  for (siginfo_t information{};
       take_pending_signal(~get_kernel_thread().blocked_signals, information);) {
    const int signal = information.si_signo;
    if (is_ignored(signal)) continue;
    const auto action = std::bit_cast<KernelAction>(get_action(signal));
    if (action.handler == 0)
      end_by_signal(signal, information.si_pid != 0 && information.si_pid != getpid());
    if ((action.flags & SA_RESETHAND) != 0) get_action(signal)[0] = 0;
    if (result == -EINTR || (action.flags & SA_RESTART) == 0) is_restarted = false;
    const uint64_t previous = get_kernel_thread().blocked_signals;
    get_kernel_thread().blocked_signals |= (action.mask & ~kUnblockableSignals) |
                                           ((action.flags & SA_NODEFER) != 0 ? 0 : to_mask(signal));
    ucontext_t context{};
    const AddressRange stack = get_kernel_thread().alternate_stack;
    if ((action.flags & SA_ONSTACK) != 0 && stack.size() != 0 && !is_on_alternate_stack()) {
      call_on_stack(signal, &information, &context, action.handler, stack.end & -16);
    } else {
      to_pointer<void(int, siginfo_t*, void*)>(action.handler)(signal, &information, &context);
    }
    get_kernel_thread().blocked_signals = previous;  // The handler may have forked.
  }
  get_kernel_thread().command_files = command_files;
  return is_restarted;
}

constexpr ModelledCall kCalls[] = {
    HEDDLE_CALL(kill, kThread, signal_processes),
    HEDDLE_CALL(tgkill, kThread, signal_thread),
    HEDDLE_CALL(tkill, kThread,
                [](int thread_id, uint32_t signal) {
                  const ThreadId thread = thread_id - kVirtualProcessId;
                  const ProcessId process = thread < kMaxThreadCount
                                                ? get_kernel_thread(thread).process
                                                : get_current_process();
                  return signal_thread(to_kernel_id(process), thread_id, signal);
                }),
    HEDDLE_CALL(rt_sigaction, kThread, exchange_action),
    HEDDLE_CALL(rt_sigprocmask, kThread, exchange_mask),
    HEDDLE_CALL(sigaltstack, kThread, exchange_alternate_stack),
    HEDDLE_CALL(rt_sigsuspend, kThread, suspend_thread),
    HEDDLE_CALL(pause, kThread, [] { return suspend_thread(nullptr); }),
    HEDDLE_CALL(rt_sigtimedwait, kProcess, wait_for_signal),
    HEDDLE_CALL(rt_sigpending, kProcess, list_pending_signals),
};

}  // namespace

constinit const CallList kSignalCalls = kCalls;

void raise_signal(int signal) {
  if (get_kernel_thread().command_files != nullptr) return;
  post_signal(current_thread_id, signal);
  leave_ended_process();
}

void send_signal(ProcessId process, int signal, const SignalSource& source) {
  if (get_kernel_process(process).state != KernelProcess::State::kRunning) return;
  post_to_receiver(process, find_receiver(process, signal), signal, source);
}

const uint64_t* send_timer_signal(ProcessId process, int signal, std::optional<ThreadId> thread) {
  if (thread && find_unfinished_thread(*thread) != *thread) return nullptr;
  const ThreadId receiver = thread ? *thread : find_receiver(process, signal);
  const uint64_t& pending = get_pending_set(process, receiver);
  if (!is_signal_pending(&pending, signal)) post_to_receiver(process, receiver, signal);
  return is_signal_pending(&pending, signal) ? &pending : nullptr;
}

bool is_signal_pending(const uint64_t* pending_set, int signal) {
  return pending_set != nullptr && (*pending_set & to_mask(signal)) != 0;
}

bool has_deliverable_signal() {
  return ((get_kernel_thread().pending_signals | get_kernel_process().pending_signals) &
          ~get_kernel_thread().blocked_signals) != 0;
}

int set_call_signal_mask(const uint64_t* mask) {
  if (mask == nullptr) return 0;
  get_kernel_thread().saved_signal_mask = get_kernel_thread().blocked_signals;
  return exchange_mask(SIG_SETMASK, mask, nullptr);
}

bool deliver_signals(int64_t result) {
  bool is_restarted = false;
  if (std::optional<uint64_t>& saved_mask = get_kernel_thread().saved_signal_mask) {
    const uint64_t mask = *std::exchange(saved_mask, std::nullopt);
    is_restarted = std::exchange(result, 0) == -EINTR && run_handlers(-EINTR);
    get_kernel_thread().blocked_signals = mask;
  }
  return (has_deliverable_signal() && run_handlers(result)) || is_restarted;
}

bool await_signal(const char* hang_message, uint64_t instruction, uint8_t limit) {
  for (uint32_t signal = 1; signal <= kMaxSignal; ++signal) {
    if (!has_program_handler(signal) || !accepts_signal(current_thread_id, signal)) continue;
    heddle_call_host({.operation = OperationKind::kSleep}, to_address(hang_message), instruction,
                     limit);
    return true;
  }
  return false;
}

HEDDLE_EXPORT int pthread_kill(pthread_t handle, int signal) noexcept {
  const GuestThread& thread = resolve_handle(handle);
  const SystemCall call{SYS_tgkill,
                        {kVirtualProcessId + get_current_process(), kVirtualProcessId + thread.id,
                         static_cast<uint64_t>(signal)}};
  const int error = -run_modelled_call(call, false);
  return error == ESRCH ? 0 : error;  // As in glibc, for a thread that has ended.
}

}  // namespace heddle::runtime
