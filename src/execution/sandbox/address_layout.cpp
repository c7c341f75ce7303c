#include "execution/sandbox/address_layout.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <cerrno>
#include <csignal>
#include <map>
#include <vector>

namespace heddle {
namespace {

constexpr uint64_t kWordBytes = sizeof(uint64_t);
constexpr uint64_t kPageBytes = 4096;
constexpr uint64_t kMaxLoaderBytes = 1 << 20;
constexpr int kSystemCallStop = SIGTRAP | 0x80;
constexpr uint64_t kRandomSeedWord = 0x9e37'79b9'7f4a'7c15;
constexpr uint64_t kSegmentBaseCapability = 1U << 1;  // HWCAP2_FSGSBASE

// Returns the signal of the tracee's next stop, or 0 if it has ended.
int wait_for_trace_stop(pid_t process_id) {
  siginfo_t event{};
  waitid(P_PID, process_id, &event, WEXITED | WSTOPPED | WNOWAIT);
  return event.si_code == CLD_TRAPPED ? event.si_status : 0;
}

// Runs the tracee to the next entry or exit of a system call. Returns false if it has ended.
bool run_to_system_call(pid_t process_id, user_regs_struct& registers) {
  for (long signal = 0; signal != kSystemCallStop;) {
    ptrace(PTRACE_SYSCALL, process_id, nullptr, signal);
    signal = wait_for_trace_stop(process_id);
    if (signal == 0) return false;
  }
  return ptrace(PTRACE_GETREGS, process_id, nullptr, &registers) == 0;
}

// The stack holds argc, the argument pointers, the environment pointers and the auxiliary vector,
// then the AT_RANDOM bytes and the strings, which stay in place. Returns the loader's address.
uint64_t rewrite_initial_stack(pid_t process_id) {
  user_regs_struct registers{};
  ptrace(PTRACE_GETREGS, process_id, nullptr, &registers);
  uint64_t address = registers.rsp;
  const auto read_word = [&]() -> uint64_t {
    errno = 0;
    const long word = ptrace(PTRACE_PEEKDATA, process_id, address, nullptr);
    address += kWordBytes;
    return errno == 0 ? word : 0;
  };

  std::vector<uint64_t> words = {read_word()};
  for (int terminator_count = 0; terminator_count < 2;) {
    words.push_back(read_word());
    if (words.back() == 0) ++terminator_count;
  }
  std::map<uint64_t, uint64_t> auxiliary;
  for (uint64_t type = read_word(); type != AT_NULL; type = read_word()) {
    auxiliary[type] = read_word();
  }
  if (auxiliary[AT_RANDOM] == 0) return 0;  // The process was killed.
  auxiliary[AT_HWCAP2] &= kSegmentBaseCapability;
  for (const uint64_t type :
       {AT_PHDR, AT_PHENT, AT_PHNUM, AT_PAGESZ, AT_BASE, AT_FLAGS, AT_ENTRY, AT_PLATFORM, AT_CLKTCK,
        AT_SECURE, AT_RANDOM, AT_HWCAP2, AT_EXECFN, AT_NULL}) {
    words.insert(words.end(), {type, auxiliary[type]});
  }

  const uint64_t seed_address = auxiliary[AT_RANDOM];
  const uint64_t stack_pointer = (seed_address - words.size() * kWordBytes) & ~uint64_t{15};
  for (address = registers.rsp; address + kWordBytes <= seed_address; address += kWordBytes) {
    const uint64_t index = (address - stack_pointer) / kWordBytes;
    ptrace(PTRACE_POKEDATA, process_id, address, index < words.size() ? words[index] : 0);
  }
  ptrace(PTRACE_POKEDATA, process_id, seed_address, kRandomSeedWord);
  ptrace(PTRACE_POKEDATA, process_id, seed_address + kWordBytes, ~kRandomSeedWord);
  registers.rsp = stack_pointer;
  ptrace(PTRACE_SETREGS, process_id, nullptr, &registers);
  return auxiliary[AT_BASE];
}

}  // namespace

void pin_address_layout(pid_t process_id) {
  if (wait_for_trace_stop(process_id) == 0) return;
  ptrace(PTRACE_SETOPTIONS, process_id, nullptr, long{PTRACE_O_TRACESYSGOOD});
  const uint64_t loader_address = rewrite_initial_stack(process_id);

  uint64_t next_address = kLibraryBaseAddress;
  user_regs_struct registers{};
  while (run_to_system_call(process_id, registers) &&
         registers.rip - loader_address < kMaxLoaderBytes) {
    const bool needs_address = registers.orig_rax == SYS_mmap && registers.rdi == 0;
    if (needs_address) {
      registers.rdi = next_address;
      next_address += (registers.rsi + kPageBytes - 1) / kPageBytes * kPageBytes;
      ptrace(PTRACE_SETREGS, process_id, nullptr, &registers);
    }
    if (!run_to_system_call(process_id, registers)) return;
    if (needs_address) {
      registers.rdi = 0;  // A system call preserves its argument registers.
      ptrace(PTRACE_SETREGS, process_id, nullptr, &registers);
    }
  }
  ptrace(PTRACE_DETACH, process_id, nullptr, nullptr);
}

}  // namespace heddle
