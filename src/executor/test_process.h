// The executor's end of the protocol in control/messages.h.
#pragma once

#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "control/messages.h"
#include "executor/program_image.h"
#include "executor/scratch_directory.h"
#include "sandbox/sandboxed_process.h"

namespace heddle {

// Starts a process on first use, and again after a failure. Every failure throws Error.
class TestProcess {
 public:
  // `image` and the descriptor must outlive this object.
  TestProcess(const ProgramImage& image, control::Mode mode, int shared_cache_descriptor = -1);

  // Starts the process, which then waits for its configuration until run_batch. Returns its ID.
  pid_t start_process();
  void stop_process();
  // Lets the process exit by itself. No request may follow.
  void close_connection() { socket_.reset(); }

  // Returns validated results for a leading part of `request.prefixes`; never empty.
  std::vector<control::ScheduleResult> run_batch(const control::BatchRequest& request);
  control::ScheduleResult run_schedule(const Prefix& prefix, control::TraceDetail trace_detail);

  // Empty before the first result.
  const std::vector<control::Module>& get_modules() const { return modules_; }
  double get_cpu_seconds() const { return previous_cpu_seconds_ + current_cpu_seconds_; }

  // Kills the process and makes all later starts fail. Callable from any thread.
  void cancel_execution();

 private:
  SandboxOptions make_sandbox_options() const;
  std::vector<control::ScheduleResult> exchange_batch(const control::BatchRequest& request);
  bool send_configuration() const;
  void receive_or_fail(auto& message);
  ProcessExit reap_process();
  [[noreturn]] void fail_process(std::string_view cause);

  const ProgramImage& image_;
  const control::Mode mode_;
  const int shared_cache_descriptor_;
  const ScratchDirectory scratch_;

  std::mutex mutex_;  // Guards is_cancelled_, and process_ against cancel_execution.
  bool is_cancelled_ = false;
  std::unique_ptr<SandboxedProcess> process_;

  FileDescriptor socket_;
  uint32_t protocol_version_ = control::kProtocolVersion;  // Of the program's runtime.
  bool is_configured_ = false;
  bool is_scratch_modified_ = false;
  std::vector<control::Module> modules_;
  double previous_cpu_seconds_ = 0;
  double current_cpu_seconds_ = 0;
};

}  // namespace heddle
