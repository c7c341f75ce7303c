// Runs the real processes of a command under ptrace, in the sandbox of a test process.
//
// Only one process runs at a time, until it blocks or has made a fixed number of system calls. The
// real kernel executes only the calls on memory and signals, and those of the dynamic loader. The
// addresses, process IDs and random bytes are fixed. So the requests to the model are a function of
// its answers.
#pragma once

#include <list>
#include <mutex>
#include <random>

#include "execution/commands/command_paths.h"
#include "execution/commands/traced_process.h"

namespace heddle {

// Lets another thread end the process for which the tracer waits.
class TracerInterruption {
 public:
  struct Interrupted {};

  void interrupt_tracer();
  // The process must not be reaped before the next call. Throws Interrupted.
  void set_running_process(pid_t process_id);

 private:
  std::mutex mutex_;
  pid_t process_id_ = 0;
  bool is_interrupted_ = false;
};

// The parsed first message.
struct CommandLaunch {
  runtime_api::CommandStart start;
  std::vector<int> descriptors;
  std::string path;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
};

// One thread, which has blocked all signals, must call all functions.
class ProcessTree {
 public:
  ProcessTree(const CommandImage& image, ModelClient& model, TracerInterruption& interruption)
      : image_(image), model_(model), interruption_(interruption) {}
  // Kills and reaps all processes.
  ~ProcessTree();

  // Returns the wait status of the first process, once all have ended. Throws CommandRefusal, and
  // Error for a failure of this machine.
  int run_command(const CommandLaunch& launch);
  double get_cpu_seconds() const { return cpu_seconds_; }

 private:
  // Thrown once the current process has ended.
  struct ProcessEnded {};

  void start_first_process(const CommandLaunch& launch);
  std::vector<std::string> build_loader_command(TracedProcess* process, const std::string& path,
                                                std::vector<std::string> arguments);
  void prepare_executable(TracedProcess& process);
  bool run_process(TracedProcess& process);
  void resume_process(TracedProcess& process);
  void finish_call(TracedProcess& process, int64_t result);
  void wait_for_change();
  void reap_process(TracedProcess& process);
  void release_vfork_parent(const TracedProcess& child);
  TracedProcess* find_process(int id);

  CallOutcome attempt_call(TracedProcess& process);
  CallOutcome serve_call(TracedProcess& process);
  CallOutcome serve_loader_call(TracedProcess& process);
  int64_t run_real_call(TracedProcess& process);
  int64_t run_real_call(TracedProcess& process, uint64_t number,
                        const std::array<uint64_t, 6>& arguments);
  int64_t map_memory(TracedProcess& process, bool has_real_descriptor);
  void check_memory_use(TracedProcess& process);
  int64_t fork_process(TracedProcess& parent, uint64_t flags);
  int64_t execute_file(TracedProcess& process);
  CallOutcome wait_for_child(TracedProcess& parent);
  int64_t send_signal(const TracedProcess& sender, int target_id, int signal);
  int64_t send_group_signal(const TracedProcess& sender, int signal);
  int64_t set_alarm(TracedProcess& process) const;
  CallOutcome sleep_process(TracedProcess& process, size_t duration_index, bool is_absolute);
  CallOutcome poll_descriptors(TracedProcess& process);
  int64_t read_time_ns();
  int64_t fill_random_bytes(const TracedProcess& process);

  const CommandImage& image_;
  ModelClient& model_;
  TracerInterruption& interruption_;
  std::list<TracedProcess> processes_;  // An ended one stays until its parent waits or ends.
  runtime_api::CommandStart start_;
  std::optional<int> first_status_;
  int next_process_id_ = 0;
  uint64_t call_count_ = 0;
  uint64_t slept_time_ns_ = 0;
  std::mt19937_64 random_engine_;
  double cpu_seconds_ = 0;  // Of the processes that have ended.
};

}  // namespace heddle
