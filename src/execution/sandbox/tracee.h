// A child process under ptrace.
#pragma once

#include <sys/types.h>
#include <sys/user.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace heddle {

// No function reaps the process.
class Tracee {
 public:
  // `process_id` must be a child of the calling thread that has called PTRACE_TRACEME.
  explicit Tracee(pid_t process_id) : process_id_(process_id) {}

  pid_t get_process_id() const { return process_id_; }

  // These three return false if the process has ended. The third stops at an entry or an exit.
  bool wait_for_stop() const;
  bool wait_for_execve() const;
  bool run_to_system_call() const;

  user_regs_struct get_registers() const;
  void set_registers(const user_regs_struct& registers) const;
  // Returns the old word. It may be in read-only memory.
  uint64_t exchange_word(uint64_t address, uint64_t word) const;
  // Throws Error.
  void write_memory(uint64_t address, std::string_view bytes) const;
  // These two tolerate invalid addresses. The second returns the bytes before the first one.
  bool try_write_memory(uint64_t address, std::string_view bytes) const;
  std::string read_memory(uint64_t address, size_t size) const;

  // Runs the `syscall` instruction at `instruction_address`, which changes the registers. Returns
  // false and sets errno on failure.
  bool execute_system_call(uint64_t instruction_address, uint64_t number,
                           const std::array<uint64_t, 5>& arguments) const;

  void detach() const;

 private:
  pid_t process_id_;
};

}  // namespace heddle
