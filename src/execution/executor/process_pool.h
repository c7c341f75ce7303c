// Idle test processes, whose runtime has loaded a program's code and awaits the next Session.
#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "execution/sandbox/sandboxed_process.h"

namespace heddle {

struct IdleProcess {
  std::string start_key;  // Everything that its start depended on, apart from the code.
  std::unique_ptr<SandboxedProcess> process;
  FileDescriptor socket;
  double cpu_seconds = 0;  // Of its earlier sessions.
};

// Thread-safe.
class ProcessPool {
 public:
  // Ends the process that has been idle longest if the pool is full.
  void add_process(IdleProcess process);
  // Returns a process with `start_key` that is still alive.
  std::optional<IdleProcess> take_process(const std::string& start_key);

 private:
  std::optional<IdleProcess> remove_process(const std::string& start_key);

  std::mutex mutex_;
  std::deque<IdleProcess> processes_;  // The last one was added last.
};

}  // namespace heddle
