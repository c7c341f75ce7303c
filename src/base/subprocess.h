// Starts programs without a shell. Safe in multithreaded processes.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

namespace heddle {

struct ProcessOptions {
  std::vector<std::string> command;  // command[0] is searched in PATH unless it has a slash.
  std::optional<std::vector<std::string>> environment;  // "NAME=value"; inherited if unset.
  std::string working_directory;                        // Inherited if empty.
  // The child's standard streams; inherited if negative. All other descriptors are closed.
  int input_descriptor = -1;
  int output_descriptor = -1;
  int error_descriptor = -1;
  bool starts_session = false;  // Detaches the child from the terminal and its signals.
};

// Returns a null-terminated array, as execve(2) takes. It points into `strings`.
std::vector<char*> make_pointer_array(const std::vector<std::string>& strings);

// Starts a child with default signal dispositions and an empty signal mask. Throws Error.
pid_t spawn_process(const ProcessOptions& options);

// Replaces this process by `command`, as execvp(3). Throws Error if that fails.
[[noreturn]] void execute_program(const std::vector<std::string>& command);

// Reaps a child. Returns its exit code, or 128 plus the number of the signal that ended it.
int wait_for_process(pid_t process_id);

struct ProcessOutput {
  int exit_code = 0;
  std::string output;
};

// Runs a child to its end and returns its standard output.
ProcessOutput capture_process_output(ProcessOptions options);

// Returns the number of CPUs in this process's affinity mask.
unsigned get_available_core_count();

}  // namespace heddle
