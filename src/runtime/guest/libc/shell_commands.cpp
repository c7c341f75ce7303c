// system, popen and pclose.

#include "runtime/guest/libc/shell_commands.h"

#include <unistd.h>

#include "runtime/guest/kernel/commands/command.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/libc/cancellation_points.h"
#include "runtime/guest/libc/libc_wrapper.h"
#include "runtime/guest/process_variables.h"

namespace heddle::runtime {
namespace {

constexpr size_t kMaxPipeStreamCount = 128;

// The open streams of popen. A free entry has no command.
struct alignas(kPageSize) PipeStreams {
  bool is_used;
  std::array<int, kMaxPipeStreamCount> descriptors;
  std::array<FILE*, kMaxPipeStreamCount> streams;
  std::array<Command*, kMaxPipeStreamCount> commands;
};

constinit PipeStreams pipe_streams{};
HEDDLE_PROCESS_VARIABLE(pipe_streams);

// Linux keeps no status of a child whose parent ignores SIGCHLD, so the wait fails.
int wait_for_shell(Command& command) {
  const int status = command.wait_for_status();
  if (!discards_child_statuses(get_kernel_process())) return status;
  errno = ECHILD;
  return -1;
}

// The code that follows the command gets a segment of its own.
int end_command_segment(int result) {
  record_hidden_change();
  result = static_cast<int>(call_service(Service::kReturnValue, nullptr, result));
  deliver_signals(0);
  return result;
}

}  // namespace

HEDDLE_REPLACEMENT(int, system, const char* text) {
  if (text == nullptr) return 1;
  const CancellationBlocker blocker(true);
  Command& command = Command::create_command("system");
  command.start_shell(check_string_read(text), std::nullopt, {}, true);
  return end_command_segment(wait_for_shell(command));
}

HEDDLE_REPLACEMENT(FILE*, popen, const char* text, const char* mode) {
  const std::string_view letters(check_string_read(mode), get_length(mode));
  const auto has_letter = [&](char letter) { return std::ranges::count(letters, letter) != 0; };
  const bool is_reading = has_letter('r');
  if (is_reading == has_letter('w') || std::ranges::any_of(letters, [](char letter) {
        return letter != 'r' && letter != 'w' && letter != 'e';
      })) {
    errno = EINVAL;
    return nullptr;
  }
  const CancellationBlocker blocker(true);
  Command& command = Command::create_command("popen");
  const size_t index =
      std::ranges::find(pipe_streams.commands, nullptr) - &pipe_streams.commands[0];
  if (index == kMaxPipeStreamCount) refuse_feature("more than 128 open streams of popen");
  const std::array<OpenFile*, 2> ends = command.create_pipe();
  const int descriptor = install_file(ends[is_reading ? 0 : 1], has_letter('e') ? O_CLOEXEC : 0);
  if (descriptor < 0) refuse_feature("popen at the limit on open descriptors");
  pipe_streams.is_used = true;
  pipe_streams.commands[index] = &command;
  pipe_streams.descriptors[index] = descriptor;

  // POSIX requires that the command does not inherit any of these streams.
  std::array<int, kMaxPipeStreamCount> closed_descriptors{};
  size_t closed_count = 0;
  for (size_t other = 0; other < kMaxPipeStreamCount; ++other) {
    if (pipe_streams.commands[other] != nullptr) {
      closed_descriptors[closed_count++] = pipe_streams.descriptors[other];
    }
  }
  command.start_shell(check_string_read(text),
                      {{is_reading ? STDOUT_FILENO : STDIN_FILENO, ends[is_reading ? 1 : 0]}},
                      {closed_descriptors.data(), closed_count}, false);
  end_command_segment(0);
  return pipe_streams.streams[index] = fdopen(descriptor, is_reading ? "r" : "w");
}

int close_stream(FILE* stream, int (*close_function)(FILE*)) {
  if (!pipe_streams.is_used) return close_function(stream);
  const size_t index = std::ranges::find(pipe_streams.streams, stream) - &pipe_streams.streams[0];
  if (stream == nullptr || index == kMaxPipeStreamCount) return close_function(stream);
  Command& command = *pipe_streams.commands[index];
  pipe_streams.streams[index] = nullptr;
  const int result = close_function(stream);
  pipe_streams.commands[index] = nullptr;
  const CancellationBlocker blocker(true);
  const int status = end_command_segment(wait_for_shell(command));
  return status != 0 ? status : result;
}

HEDDLE_REPLACEMENT(int, pclose, FILE* stream) { return fclose(stream); }

}  // namespace heddle::runtime
