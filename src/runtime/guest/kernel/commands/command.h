// The guest's side of runtime_api/commands.h: it executes a command's requests in the kernel model.
//
// A command runs within one step, until it ends or blocks. While the caller waits for it, that is
// the caller's step. Otherwise a worker thread of the kernel runs it.
#pragma once

#include <optional>
#include <span>

#include "runtime/abi/command_message.h"
#include "runtime/guest/kernel/core/io_workers.h"
#include "runtime/guest/kernel/descriptors/command_files.h"

namespace heddle::runtime {

class Command : private IoJob {
 public:
  // A descriptor of the command, and its file.
  struct InheritedFile {
    int descriptor;
    OpenFile* file;
  };

  // Makes the step of the function `call_name`, and returns a command that has not started.
  static Command& create_command(const char* call_name);

  // Returns the two ends of a new pipe. The command holds them until start_shell.
  std::array<OpenFile*, 2> create_pipe();

  // Runs `sh -c text` with the descriptors that lack FD_CLOEXEC, apart from `closed_descriptors`.
  // Returns at once, or if `waits_for_shell`, when the shell has ended.
  void start_shell(const char* text, std::optional<InheritedFile> replacement,
                   std::span<const int> closed_descriptors, bool waits_for_shell);

  // Blocks until the shell has ended, and returns its wait status.
  int wait_for_status();

 private:
  using Request = runtime_api::CommandRequest;

  char* add_message(uint64_t size);
  void fetch_request();
  // Returns whether the command has ended, which it has unless `ends_with_shell`.
  bool execute_requests(bool ends_with_shell);
  int64_t execute_request();
  int64_t call_handler(uint32_t number, const std::array<uint64_t, 6>& arguments);
  int64_t execute_call();
  int64_t transfer_bytes(bool is_write);
  int64_t wait_for_files();
  void set_status(int status);

  const char* call_name_ = nullptr;
  char* buffer_ = nullptr;
  CommandMessage* last_message_ = nullptr;
  uint64_t transcript_size_ = 0;
  Request request_;
  std::optional<int> status_;
  OrderingClock exit_clock_;
  ThreadSet waiters_{};
  CommandFiles files_;
};

}  // namespace heddle::runtime
