#include "runtime/guest/kernel/commands/command.h"

#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/files/stored_file.h"
#include "runtime/guest/kernel/machine_identity.h"
#include "runtime/guest/kernel/modelled_calls.h"
#include "runtime/guest/kernel/signals.h"

namespace heddle::runtime {

extern "C" int64_t heddle_emulate_system_call(const SystemCall* call);

namespace {

using runtime_api::kFirstCommandFile;
using runtime_api::kMaxCommandDataBytes;

constexpr uint64_t kMaxTranscriptBytes = 256 * kMebibyte;

// The IDs differ between the commands of a schedule, as scripts expect of `$$`, and do not depend
// on the order of the threads.
int32_t choose_process_id() {
  constexpr uint32_t kFirstId = 1'000'000;
  constexpr uint32_t kIdCountPerCommand = 32;
  constexpr uint32_t kCommandCountPerThread = 256;
  const uint32_t index = get_kernel_thread().command_count++ % kCommandCountPerThread;
  return kFirstId + (current_thread_id * kCommandCountPerThread + index) * kIdCountPerCommand;
}

// As in Linux, the clock is later than the times of files. The readings of other threads do not
// move it, so that more schedules share a transcript.
int64_t read_command_time_ns() {
  constexpr uint64_t kReadingDurationNs = 1'000;
  return static_cast<int64_t>(to_nanoseconds(read_file_time()) +
                              ++get_kernel_thread().command_reading_count * kReadingDurationNs);
}

bool is_closed_on_exec(int descriptor) {
  const std::array<uint64_t, 6> arguments{static_cast<uint64_t>(descriptor), F_GETFD};
  return find_modelled_call(SYS_fcntl)->handler(arguments.data()) != 0;
}

uint64_t get_terminated_size(const char* text) { return guest_configuration.libc.strlen(text) + 1; }

}  // namespace

Command& Command::create_command(const char* call_name) {
  if (!has_modelled_files()) {
    refuse_feature(begin_message(call_name).append_text(" outside `heddle run`"));
  }
  begin_step(nullptr);
  report_restriction(kCommandRestriction);
  get_kernel_thread().call_name = call_name;
  if (has_crash_faults()) offer_crash_before_call({});
  Command& command = *create_object<Command>();
  command.call_name_ = call_name;
  command.buffer_ = static_cast<char*>(allocate_memory(uint64_t{2} * kMaxCommandDataBytes));
  return command;
}

std::array<OpenFile*, 2> Command::create_pipe() {
  const auto* descriptors = reinterpret_cast<const int*>(buffer_);
  call_handler(SYS_pipe, {to_address(buffer_)});
  return {files_.find_file(descriptors[0]), files_.find_file(descriptors[1])};
}

void Command::start_shell(const char* text, std::optional<InheritedFile> replacement,
                          std::span<const int> closed_descriptors, bool waits_for_shell) {
  runtime_api::CommandStart start{choose_process_id(), getpid(), process_files.umask};
  auto* descriptors = reinterpret_cast<int*>(buffer_);
  {
    std::optional<FileReference> reference;
    if (replacement) reference.emplace(*replacement->file);
    files_.close_all_files();
    files_.add_file(*create_stored_file(*process_files.working_directory, O_PATH));
    for (int descriptor = 0; descriptor < kMaxDescriptorCount; ++descriptor) {
      const bool is_replaced = replacement && replacement->descriptor == descriptor;
      OpenFile* file = is_replaced ? replacement->file : find_file_or_path(descriptor);
      if (file == nullptr ||
          (!is_replaced && (is_closed_on_exec(descriptor) ||
                            std::ranges::count(closed_descriptors, descriptor) != 0))) {
        continue;
      }
      files_.add_file(*file);
      descriptors[start.descriptor_count++] = descriptor;
    }
  }

  start.argument_count = 3;
  const auto visit_parts = [&](auto visit) {
    visit(&start, sizeof start);
    visit(descriptors, start.descriptor_count * sizeof(int));
    for (const char* word : {"/bin/sh", "sh", "-c", text}) visit(word, get_terminated_size(word));
    for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
      visit(*entry, get_terminated_size(*entry));
    }
  };
  uint64_t total_size = 0;
  visit_parts([&](const void* /*bytes*/, uint64_t size) { total_size += size; });
  char* position = add_message(total_size);
  visit_parts([&](const void* bytes, uint64_t size) {
    copy_bytes(std::exchange(position, position + size), bytes, size);
  });
  fetch_request();
  if (waits_for_shell && execute_requests(true)) return;
  run_job = [](IoJob& job) { static_cast<Command&>(job).execute_requests(false); };
  may_block = true;
  start_io_job(*this);
}

int Command::wait_for_status() {
  if (!status_) begin_step(nullptr);
  while (!status_) {
    begin_message("pclose");
    if (wait_in_queue(waiters_) == -EINTR) deliver_signals(0);
  }
  exit_clock_.acquire();
  return *status_;
}

char* Command::add_message(uint64_t size) {
  if ((transcript_size_ += size) > kMaxTranscriptBytes) {
    refuse_feature("a command that reads more than 256 MiB");
  }
  last_message_ =
      new (allocate_memory(sizeof(CommandMessage) + size)) CommandMessage{last_message_, size, {}};
  return last_message_->get_bytes();
}

void Command::fetch_request() {
  if (!heddle_get_command_request(last_message_, &request_, buffer_)) {
    refuse_feature("a command in a program without a shell (name sh in `commands`)");
  }
}

bool Command::execute_requests(bool ends_with_shell) {
  while (request_.kind != Request::Kind::kEnd) {
    if (ends_with_shell && status_) return false;
    const int64_t result = execute_request();
    uint64_t output_size = result < 0 ? 0 : request_.output_size;
    if (request_.is_output_counted != 0) output_size = std::min<uint64_t>(output_size, result);
    char* bytes = add_message(sizeof result + output_size);
    copy_bytes(bytes, &result, sizeof result);
    copy_bytes(bytes + sizeof result, buffer_ + request_.output_offset, output_size);
    fetch_request();
  }
  files_.close_all_files();
  if (!status_) set_status(static_cast<int>(request_.arguments[0]));
  return true;
}

int64_t Command::execute_request() {
  const uint64_t argument = request_.arguments[0];
  switch (request_.kind) {
    case Request::Kind::kCall:
      return execute_call();
    case Request::Kind::kRead:
    case Request::Kind::kWrite:
      return transfer_bytes(request_.kind == Request::Kind::kWrite);
    case Request::Kind::kClose:
      files_.close_file(static_cast<int>(argument));
      return 0;
    case Request::Kind::kReadTime:
      return read_command_time_ns();
    case Request::Kind::kWait:
      return wait_for_files();
    case Request::Kind::kExit:
      set_status(static_cast<int>(argument));
      return 0;
    default:
      end_schedule(Service::kRefuse,
                   begin_message({buffer_, request_.input_size}).characters.data(), argument);
  }
}

int64_t Command::call_handler(uint32_t number, const std::array<uint64_t, 6>& arguments) {
  KernelThread& thread = get_kernel_thread();
  thread.call_name = call_name_;
  thread.command_files = &files_;
  const int64_t result = find_modelled_call(number)->handler(arguments.data());
  thread.command_files = nullptr;
  return result;
}

int64_t Command::execute_call() {
  std::array<uint64_t, 6> arguments = request_.arguments;
  for (size_t index = 0; index < arguments.size(); ++index) {
    if ((request_.pointer_mask >> index & 1) != 0) arguments[index] += to_address(buffer_);
  }
  const ModelledCall* call = find_modelled_call(request_.number);
  if (call == nullptr) {
    SystemCall query{request_.number, {}};
    std::ranges::copy(arguments, query.arguments);
    return heddle_emulate_system_call(&query);
  }
  // Only these may make a step, and they use no path.
  if (call->scope == CallScope::kThread) return call_handler(request_.number, arguments);
  Inode* directory = std::exchange(process_files.working_directory,
                                   files_.find_file(request_.working_directory)->inode);
  const uint32_t umask = std::exchange(process_files.umask, request_.umask);
  const int64_t result = call_handler(request_.number, arguments);
  process_files.working_directory = directory;
  process_files.umask = umask;
  return result;
}

int64_t Command::transfer_bytes(bool is_write) {
  const auto descriptor = static_cast<int>(request_.arguments[0]);
  const auto offset = static_cast<int64_t>(request_.arguments[2]);
  // The vector is where the request has no data.
  auto* part = reinterpret_cast<iovec*>(buffer_ + (is_write ? kMaxCommandDataBytes : 0));
  *part = {buffer_ + (is_write ? 0 : kMaxCommandDataBytes), request_.arguments[1]};
  const int64_t result = call_handler(
      is_write ? SYS_pwritev2 : SYS_preadv2,
      {request_.arguments[0], to_address(part), 1, static_cast<uint64_t>(offset), 0, RWF_NOWAIT});
  return result == -EAGAIN && (files_.find_file(descriptor)->flags & O_NONBLOCK) == 0
             ? Request::kWouldBlock
             : result;
}

int64_t Command::wait_for_files() {
  const uint64_t deadline_ns = compute_deadline_ns(request_.arguments[0]);
  const auto get_remaining_ns = [&]() -> int64_t {
    return deadline_ns == kNeverNs ? 0
                                   : deadline_ns - std::min(deadline_ns, read_virtual_time_ns());
  };
  auto* timeout = reinterpret_cast<timespec*>(buffer_ + kMaxCommandDataBytes);
  while (true) {
    *timeout = to_timespec(get_remaining_ns());
    const int64_t result =
        call_handler(SYS_ppoll, {to_address(buffer_), request_.input_size / sizeof(pollfd),
                                 deadline_ns == kNeverNs ? 0 : to_address(timeout)});
    if (result >= 0) return result == 0 ? 0 : get_remaining_ns();
    deliver_signals(0);
  }
}

void Command::set_status(int status) {
  status_ = status;
  exit_clock_.release();
  wake_threads(waiters_);
}

}  // namespace heddle::runtime
