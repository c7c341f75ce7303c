// A child process without network access, capabilities or address randomization, confined to given
// files. docs/sandbox.md states the guarantees.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "base/file.h"
#include "execution/sandbox/disk_quota.h"

namespace heddle {

struct SandboxOptions {
  std::vector<std::string> command;      // command[0] is the path of the executable.
  std::vector<std::string> environment;  // "NAME=value"; nothing is inherited.
  std::map<int, int> descriptors;        // The child's descriptor numbers, mapped to the parent's.
  std::vector<std::filesystem::path> readable_paths;
  std::filesystem::path writable_directory;
  uint64_t max_disk_bytes = UINT64_MAX;  // What it may add to `writable_directory`; see DiskQuota.
  std::filesystem::path working_directory;
  bool permits_debugger = false;  // Lets the caller's other children attach under Yama.
};

struct ProcessExit {
  int exit_code = 0;  // 128 plus the signal number if a signal ended the process.
  double cpu_seconds = 0;
  bool exceeded_disk_quota = false;  // If set, it was killed for that.
};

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
  void supervise_process(FileDescriptor listener, DiskQuota& quota);

  pid_t process_id_ = 0;
  FileDescriptor process_descriptor_;
  ProcessExit exit_;
  std::thread supervisor_;  // The process's parent, since PR_SET_PDEATHSIG watches a thread.
};

// Throws kUnavailable unless this machine can start a SandboxedProcess.
void check_sandbox_support();

}  // namespace heddle
