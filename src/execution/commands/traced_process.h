// One real process of a command, with the state that a kernel would keep for it.
#pragma once

#include <poll.h>

#include <map>
#include <optional>

#include "execution/commands/model_client.h"
#include "execution/sandbox/tracee.h"

namespace heddle {

// The result of a system call: a value or a negated error number. Empty if the call blocks; it is
// then attempted again.
using CallOutcome = std::optional<int64_t>;

// Thrown to fail the current system call.
struct CallError {
  int error_number;
};

struct ProcessDescriptor {
  ModelFile file;
  bool is_closed_on_exec = false;
};

// What a child inherits.
struct InheritedState {
  std::map<int, ProcessDescriptor> descriptors;
  ModelFile working_directory;
  uint32_t umask = 0;
  int group_id = 0;
  uint64_t next_mapping_address = 0;
  uint64_t mapped_bytes = 0;
};

inline std::string_view view_poll_entries(const std::vector<pollfd>& entries) {
  return {reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(pollfd)};
}

// The system call at whose entry a process is stopped.
struct PendingCall {
  user_regs_struct registers;
  bool has_run = false;         // The real kernel has executed it, and the process is past it.
  uint64_t completed_size = 0;  // Of a write that has blocked.
  std::vector<pollfd> awaited_files{};
  std::optional<uint64_t> wake_time_ns{};
};

struct TracedProcess : InheritedState {
  TracedProcess(pid_t real_id, int id, int parent_id, InheritedState state)
      : InheritedState(std::move(state)), tracee(real_id), id(id), parent_id(parent_id) {}

  uint64_t get_call_number() const { return call->registers.orig_rax; }
  uint64_t get_argument(size_t index) const;
  int get_int_argument(size_t index) const { return static_cast<int>(get_argument(index)); }

  // These throw CallError for an invalid address or descriptor, or a text above `max_size`.
  std::string read_bytes(uint64_t address, size_t size) const;
  std::string read_text(uint64_t address, size_t max_size, int size_error) const;
  std::string read_path(uint64_t address) const;
  void write_bytes(uint64_t address, std::string_view bytes) const;
  template <typename Value>
  Value read_value(uint64_t address) const {
    Value value{};
    read_bytes(address, sizeof value).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }
  void write_value(uint64_t address, const auto& value) const {
    write_bytes(address, {reinterpret_cast<const char*>(&value), sizeof value});
  }
  ProcessDescriptor& get_descriptor(int number);

  // Returns the lowest free number from `minimum` up.
  int add_descriptor(ModelFile file, bool is_closed_on_exec, int minimum = 0);
  ModelRequest begin_request(uint64_t number) const { return {number, working_directory, umask}; }

  // Returns the pending signals that `blocked_mask`, or else the process's mask, lets run a handler
  // or end the process.
  uint64_t read_effective_signals(std::optional<uint64_t> blocked_mask = std::nullopt) const;

  Tracee tracee;
  int id;  // The virtual one.
  int parent_id;
  std::optional<PendingCall> call;
  std::optional<int> wait_status;  // Once it has ended.
  int vfork_child_id = 0;          // It does not run while that child shares its memory.
  double cpu_seconds = 0;          // Once it has ended; with `child_cpu_seconds`.
  double child_cpu_seconds = 0;
  std::optional<uint64_t> alarm_time_ns;
  bool has_timer = false;
  bool may_have_signal = false;
  bool was_killed = false;  // By a SIGKILL of the command.
};

}  // namespace heddle
