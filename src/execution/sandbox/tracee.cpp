#include "execution/sandbox/tracee.h"

#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <csignal>
#include <tuple>

#include "base/file.h"

namespace heddle {
namespace {

constexpr int kSystemCallStop = SIGTRAP | 0x80;

// Returns the signal of the tracee's next stop, or 0 if it has ended.
int wait_for_trace_stop(pid_t process_id) {
  siginfo_t event{};
  waitid(P_PID, process_id, &event, WEXITED | WSTOPPED | WNOWAIT);
  return event.si_code == CLD_TRAPPED ? event.si_status : 0;
}

}  // namespace

bool Tracee::wait_for_stop() const { return wait_for_trace_stop(process_id_) != 0; }

bool Tracee::wait_for_execve() const {
  return wait_for_stop() &&
         ptrace(PTRACE_SETOPTIONS, process_id_, nullptr, long{PTRACE_O_TRACESYSGOOD}) == 0;
}

bool Tracee::run_to_system_call() const {
  for (long signal = 0; signal != kSystemCallStop;) {
    ptrace(PTRACE_SYSCALL, process_id_, nullptr, signal);
    signal = wait_for_trace_stop(process_id_);
    if (signal == 0) return false;
    if (signal >> 8 != 0) signal = 0;  // A PTRACE_EVENT.
  }
  return true;
}

user_regs_struct Tracee::get_registers() const {
  user_regs_struct registers{};
  ptrace(PTRACE_GETREGS, process_id_, nullptr, &registers);
  return registers;
}

void Tracee::set_registers(const user_regs_struct& registers) const {
  ptrace(PTRACE_SETREGS, process_id_, nullptr, &registers);
}

uint64_t Tracee::exchange_word(uint64_t address, uint64_t word) const {
  const uint64_t old_word = ptrace(PTRACE_PEEKTEXT, process_id_, address, nullptr);
  ptrace(PTRACE_POKETEXT, process_id_, address, word);
  return old_word;
}

void Tracee::write_memory(uint64_t address, std::string_view bytes) const {
  if (!try_write_memory(address, bytes)) {
    throw_system_error("write to the test process with process_vm_writev");
  }
}

bool Tracee::try_write_memory(uint64_t address, std::string_view bytes) const {
  const iovec source{const_cast<char*>(bytes.data()), bytes.size()};
  const iovec target{std::bit_cast<void*>(address), bytes.size()};
  return process_vm_writev(process_id_, &source, 1, &target, 1, 0) == std::ssize(bytes);
}

std::string Tracee::read_memory(uint64_t address, size_t size) const {
  std::string bytes(size, '\0');
  const iovec target{bytes.data(), size};
  const iovec source{std::bit_cast<void*>(address), size};
  bytes.resize(std::max<ssize_t>(process_vm_readv(process_id_, &target, 1, &source, 1, 0), 0));
  return bytes;
}

bool Tracee::execute_system_call(uint64_t instruction_address, uint64_t number,
                                 const std::array<uint64_t, 5>& arguments) const {
  user_regs_struct registers = get_registers();
  registers.rip = instruction_address;
  registers.rax = number;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8) =
      std::tuple_cat(arguments);
  registers.r9 = 0;
  set_registers(registers);
  const bool has_entered = run_to_system_call();
  const auto result =
      has_entered && run_to_system_call() ? static_cast<int64_t>(get_registers().rax) : -ESRCH;
  if (result < 0) errno = static_cast<int>(-result);
  return result >= 0;
}

void Tracee::detach() const { ptrace(PTRACE_DETACH, process_id_, nullptr, nullptr); }

}  // namespace heddle
