// Idle test processes, whose runtime has loaded a program's code and awaits the next Session.
#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "execution/sandbox/sandboxed_process.h"

namespace heddle {

struct IdleProcess {
  std::string code_directory;
  std::string start_key;  // Everything that its start depended on.
  std::unique_ptr<SandboxedProcess> process;
  FileDescriptor socket;
  double cpu_seconds = 0;  // Of its earlier sessions.
  FileDescriptor command_socket{};
};

// Thread-safe. There is one, since each process holds a thread and two descriptors of this process.
class ProcessPool {
 public:
  static ProcessPool& get_instance();

  // Ends the process that has been idle longest if the pool is full.
  void add_process(IdleProcess process);
  // Returns a process with `start_key` that is still alive.
  std::optional<IdleProcess> take_process(const std::string& start_key);
  void end_processes(const std::string& code_directory);

 private:
  std::optional<IdleProcess> remove_process(const std::string& start_key);

  std::mutex mutex_;
  std::list<IdleProcess> processes_;  // The last one was added last.
};

}  // namespace heddle
