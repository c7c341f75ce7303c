// A child process without network access, capabilities or random addresses, which can only read
// given files. docs/operators/security.md states the guarantees.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "base/file.h"

namespace heddle {

struct SandboxOptions {
  std::vector<std::string> command;      // command[0] is the path of the executable.
  std::vector<std::string> environment;  // "NAME=value"; nothing is inherited.
  std::map<int, int> descriptors;        // The child's descriptor numbers, mapped to the parent's.
  std::vector<std::filesystem::path> readable_paths;
  std::filesystem::path working_directory;
  bool permits_debugger = false;  // Lets the caller's other children attach under Yama.
  bool has_fixed_addresses = true;
  // Keeps root's CAP_DAC_READ_SEARCH, so that the process can open all `readable_paths` that the
  // caller can.
  bool keeps_read_capability = false;
  bool requires_tracer = false;  // The launch fails if the process cannot be traced.
};

struct ProcessExit {
  int exit_code = 0;  // 128 plus the signal number if a signal ended the process.
  double cpu_seconds = 0;
};

double sum_cpu_seconds(const rusage& usage);

// The process and its descendants form a process group, which ends with the process. The process
// ends with this object or with the calling process, whichever thread created it.
class SandboxedProcess {
 public:
  // Returns once the process has called execve. Throws Error.
  explicit SandboxedProcess(const SandboxOptions& options);
  ~SandboxedProcess();

  pid_t get_process_id() const { return process_id_; }

  // Sends SIGKILL. Callable from any thread, and harmless after the process has ended.
  void kill_process() const;

  ProcessExit wait_for_exit();

 private:
  void reap_process();

  pid_t process_id_ = 0;
  FileDescriptor process_descriptor_;
  ProcessExit exit_;
  std::thread supervisor_;  // The process's parent, since PR_SET_PDEATHSIG watches a thread.
};

// Tests what the sandbox and the runtime need from the kernel and the container, by using it.
// Throws kUnavailable with the cause and the remedy. After a success, further calls do nothing.
void check_sandbox_support();

}  // namespace heddle
