#include "runtime/host/machine/native/signals.h"

#include <sys/prctl.h>
#include <ucontext.h>

#include <csignal>
#include <utility>

#include "runtime/abi/libc_calls.h"
#include "runtime/host/machine/native/breakpoint.h"
#include "runtime/host/machine/native/native_process_pages.h"
#include "runtime/host/machine/native/segment.h"
#include "runtime/host/machine/native/shadow_faults.h"
#include "runtime/host/machine/native/timestamp_counter.h"
#include "runtime/host/machine/native/virtual_cpu.h"
#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/support/unwinder.h"
#include "runtime_api/instruction_access.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kSignalStackSize = 256 * 1024;
constexpr uint64_t kHasRestorerFlag = 0x04000000;  // SA_RESTORER

struct KernelSignalAction {
  void (*handler)(int, siginfo_t*, void*);
  uint64_t flags;
  const char* restorer;
  uint64_t mask;
};

uint64_t* get_registers(void* signal_context) {
  return reinterpret_cast<uint64_t*>(static_cast<ucontext_t*>(signal_context)->uc_mcontext.gregs);
}

void handle_system_call(int /*signal*/, siginfo_t* /*information*/, void* signal_context) {
  uint64_t* registers = get_registers(signal_context);
  registers[REG_RCX] = registers[REG_RIP];
  registers[REG_RIP] = to_address(heddle_system_call_entry);
}

void handle_timer(int /*signal*/, siginfo_t* /*information*/, void* signal_context) {
  const uint64_t* registers = get_registers(signal_context);
  if (heddle_is_in_guest != 0 && kGuestMemory.contains(registers[REG_RSP])) {
    check_watchdog(*static_cast<ucontext_t*>(signal_context));
  }
}

// SIGILL at a valid instruction other than a trap depends on the worker, so it is no outcome.
void exit_if_cpu_lacks_instruction(uint64_t address) {
  const char* mnemonic = instrumentation::describe_instruction(
                             {to_pointer<char>(address), instrumentation::kMaxInstructionLength})
                             .mnemonic;
  if (mnemonic == nullptr || std::string_view(mnemonic).starts_with("ud")) return;
  print_error(std::string("heddle runtime: ") + mnemonic + ": " + kMissingInstructionCause + "\n");
  exit_process(kMissingInstructionExitCode);
}

void handle_fault(int signal, siginfo_t* information, void* signal_context) {
  uint64_t* registers = get_registers(signal_context);
  uint64_t& instruction = registers[REG_RIP];
  if (information->si_code <= 0) exit_with_error("received a signal from another process");
  if (signal == SIGSEGV && information->si_code == SEGV_ACCERR &&
      NativeProcessPages::resolve_fault(to_address(information->si_addr)))
    return;
  if (signal == SIGTRAP && information->si_code == TRAP_TRACE) {
    return check_single_step(*static_cast<ucontext_t*>(signal_context));
  }
  if (signal == SIGTRAP && handle_breakpoint(instruction)) return;
  if (signal == SIGSEGV && information->si_code == SI_KERNEL &&
      kGuestMemory.contains(registers[REG_RSP]) && redirect_timestamp_counter(registers)) {
    return;
  }
  if (signal == SIGILL && emulate_replaced_instruction(registers)) return;
  instruction += std::exchange(heddle_instruction_distance, 0);
  if (signal == SIGILL) exit_if_cpu_lacks_instruction(instruction);
  if (instruction == to_address(heddle_copy_instruction)) {
    instruction = to_address(heddle_copy_failure);
    return;
  }
  // An address without a shadow: let the program's own access fault.
  const AddressRange callbacks{to_address(heddle_callbacks_begin),
                               to_address(heddle_callback_return)};
  if (callbacks.contains(instruction)) {
    instruction = callbacks.end;
    return;
  }
  if (skip_shadow_test(instruction)) return;
  abort_unwinding();
  if (kHostMemory.contains(registers[REG_RSP])) {
    exit_with_error(("internal fault at " + format_address(instruction)).c_str());
  }

  Context context{registers[REG_RBX], registers[REG_RBP], registers[REG_R12], registers[REG_R13],
                  registers[REG_R14], registers[REG_R15], registers[REG_RSP], instruction + 1};
  const uint64_t address = to_address(information->si_addr);
  if (kHelperStack.contains(context.rsp)) {
    context = get_helper_caller();
  } else if (signal == SIGSEGV && address == instruction &&
             heddle_copy_or_fail(&context.rip, to_pointer(context.rsp), sizeof context.rip)) {
    context.rsp += sizeof context.rip;  // A call of an invalid address.
  }
  context.tls_source_thread = get_control_block().context.tls_source_thread;
  context.inherited_area = get_control_block().context.inherited_area;
  get_control_block().context = context;
  abandon_segment(Service::kCrash, nullptr, signal, address);
}

void install_handler(int signal, void (*handler)(int, siginfo_t*, void*)) {
  // SA_NODEFER lets a handler leave by a jump.
  const KernelSignalAction action{
      handler, SA_SIGINFO | SA_ONSTACK | SA_NODEFER | SA_RESTART | kHasRestorerFlag,
      heddle_signal_return, 0};
  call_kernel(SYS_rt_sigaction, signal, &action, 0, sizeof action.mask);
}

}  // namespace

void install_signal_handlers() {
  install_handler(SIGSYS, handle_system_call);
  install_handler(SIGPROF, handle_timer);
  for (int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP})
    install_handler(signal, handle_fault);
  const uint64_t empty_mask = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &empty_mask, 0, sizeof empty_mask);
}

void intercept_system_calls() {
  const stack_t stack{reserve_host_memory(kSignalStackSize), 0, kSignalStackSize};
  call_kernel(SYS_sigaltstack, &stack, 0);
  if (call_kernel(SYS_prctl, PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, heddle_exempt_begin,
                  heddle_exempt_end - heddle_exempt_begin, &heddle_is_in_guest) < 0) {
    exit_with_error("the kernel lacks syscall user dispatch; use Linux 5.11 or later");
  }
}

}  // namespace heddle::runtime
