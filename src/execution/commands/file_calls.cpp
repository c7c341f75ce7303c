#include "execution/commands/file_calls.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/close_range.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <climits>
#include <cstring>

#include "base/file.h"
#include "execution/commands/forwarded_calls.h"
#include "execution/sandbox/system_call_filter.h"

namespace heddle {
namespace {

using runtime_api::kMaxCommandDataBytes;

constexpr int kMaxDescriptorNumber = 16'383;
constexpr std::string_view kDescriptorDirectory = "/proc/self/fd/";

int64_t check_result(int64_t result) {
  if (result < 0) throw CallError{static_cast<int>(-result)};
  return result;
}

ModelRequest create_read_request(int descriptor, uint64_t size, int64_t offset) {
  ModelRequest request(ModelRequest::Kind::kRead);
  return request.add_number(descriptor).add_number(size).add_number(offset).add_output(size, true);
}

ModelRequest create_write_request(int descriptor, std::string_view bytes, int64_t offset) {
  ModelRequest request(ModelRequest::Kind::kWrite);
  return request.add_number(descriptor)
      .add_number(bytes.size())
      .add_number(offset)
      .add_input(bytes);
}

// Returns the descriptor that `path` leads through, and removes that part from `path`.
std::optional<int> remove_descriptor_prefix(std::string& path) {
  constexpr std::array<std::string_view, 3> kStreamPaths{"/dev/stdin", "/dev/stdout",
                                                         "/dev/stderr"};
  if (const auto* stream = std::ranges::find(kStreamPaths, path); stream != kStreamPaths.end()) {
    path.clear();
    return stream - kStreamPaths.begin();
  }
  for (const std::string_view prefix : {kDescriptorDirectory, std::string_view("/dev/fd/")}) {
    if (!path.starts_with(prefix)) continue;
    int number = 0;
    const auto [end, error] = std::from_chars(&path[prefix.size()], &path[path.size()], number);
    // The model has entries of its own from there up, for the program's binaries and for HOME.
    if (error != std::errc() || number >= runtime_api::kControlDescriptor) return std::nullopt;
    path.erase(0, end - path.data());
    return number;
  }
  return std::nullopt;
}

}  // namespace

CallOutcome FileCalls::serve_call() {
  const uint64_t number = process_.get_call_number();
  const int first = process_.get_int_argument(0);
  const auto offset = static_cast<int64_t>(get_argument(3));
  switch (number) {
    case SYS_read:
    case SYS_write:
      return transfer_bytes(number == SYS_write, false, -1);
    case SYS_readv:
    case SYS_writev:
      return transfer_bytes(number == SYS_writev, true, -1);
    case SYS_pread64:
    case SYS_pwrite64:
      return offset < 0 ? -EINVAL : transfer_bytes(number == SYS_pwrite64, false, offset);
    case SYS_openat:
      return open_descriptor(first, get_argument(1), process_.get_int_argument(2), get_argument(3));
    case SYS_open:
      return open_descriptor(AT_FDCWD, get_argument(0), process_.get_int_argument(1),
                             get_argument(2));
    case SYS_creat:
      return open_descriptor(AT_FDCWD, get_argument(0), O_CREAT | O_WRONLY | O_TRUNC,
                             get_argument(1));
    case SYS_close:
      return process_.descriptors.erase(first) != 0 ? 0 : -EBADF;
    case SYS_close_range:
      return close_descriptor_range();
    case SYS_dup:
      return process_.add_descriptor(process_.get_descriptor(first).file, false);
    case SYS_dup2:
      return replace_descriptor(0);
    case SYS_dup3:
      return first == process_.get_int_argument(1)
                 ? -EINVAL
                 : replace_descriptor(process_.get_int_argument(2));
    case SYS_pipe:
      return create_pipe(0);
    case SYS_pipe2:
      return create_pipe(process_.get_int_argument(1));
    case SYS_fcntl:
      return control_descriptor();
    case SYS_ioctl:
      return control_device();
    case SYS_flock:
      return lock_file();
    case SYS_chdir:
      return change_directory(AT_FDCWD, process_.read_path(get_argument(0)));
    case SYS_fchdir:
      return change_directory(first, ".");
    case SYS_umask:
      return std::exchange(process_.umask, first & ACCESSPERMS);
    case SYS_socket:  // glibc tries the socket of nscd before it reads /etc/passwd.
      if (first == AF_UNIX) return process_.add_descriptor(process_.working_directory, true);
      break;
    case SYS_connect:
      if (process_.read_path(get_argument(1) + offsetof(sockaddr_un, sun_path)) ==
          "/var/run/nscd/socket") {
        return -ENOENT;
      }
      break;
    default:
      break;
  }
  if (const ForwardedCall* call = find_forwarded_call(number)) {
    return forward_call(call->parameters, call->structure_size);
  }
  if (const std::optional<int> error_number = find_fixed_error(number)) return -*error_number;
  throw CommandRefusal{"the system call " + get_system_call_name(number)};
}

// The model rejects -1, unless the call ignores the descriptor.
int FileCalls::translate_descriptor(int number) const {
  if (number == AT_FDCWD) return number;
  const auto entry = process_.descriptors.find(number);
  return entry != process_.descriptors.end() ? *entry->second.file : -1;
}

std::string FileCalls::translate_path(std::string path, bool needs_content) {
  if (const std::optional<int> number = remove_descriptor_prefix(path)) {
    return fmt::format("{}{}{}", kDescriptorDirectory, translate_descriptor(*number), path);
  }
  const PathTarget target = classify_path(image_.manifest, path, false);
  if (target.kind == PathTarget::Kind::kAbsent) throw CallError{ENOENT};
  if (target.kind == PathTarget::Kind::kModel) return path;
  return fmt::format("{}{}", kDescriptorDirectory,
                     copy_command_file(target.command_name, needs_content));
}

// Returns the descriptor of the copy.
int FileCalls::copy_command_file(const std::string& name, bool needs_content) {
  auto& [file, has_content] = model_.get_command_copy(name);
  const std::filesystem::path path = image_.get_executable_path(name);
  if (!file) {
    file = model_.adopt_file(static_cast<int>(check_result(
        send_request(process_.begin_request(SYS_memfd_create).add_text("").add_number(0)))));
    send_request(process_.begin_request(SYS_ftruncate)
                     .add_number(*file)
                     .add_number(std::filesystem::file_size(path)));
  }
  const std::string content =
      needs_content && !std::exchange(has_content, true) ? read_file(path) : "";
  for (size_t offset = 0; offset < content.size(); offset += kMaxCommandDataBytes) {
    check_result(send_request(
        create_write_request(*file, std::string_view(content).substr(offset, kMaxCommandDataBytes),
                             static_cast<int64_t>(offset))));
  }
  return *file;
}

int64_t FileCalls::forward_call(std::string_view parameters, size_t structure_size) {
  ModelRequest request = process_.begin_request(process_.get_call_number());
  uint64_t output_address = 0;
  for (size_t index = 0; index < parameters.size(); ++index) {
    const uint64_t argument = get_argument(index);
    const char letter = parameters[index];
    if (letter == 'f') {
      request.add_number(translate_descriptor(static_cast<int>(argument)));
    } else if (letter == 'n' || argument == 0) {
      request.add_number(argument);
    } else if (letter == 'c') {
      request.add_number(std::min<uint64_t>(argument, kMaxCommandDataBytes));
    } else if (letter == 'p') {
      request.add_text(translate_path(process_.read_path(argument), false));
    } else if (letter == 't') {
      request.add_text(process_.read_path(argument));
    } else if (letter == 'i') {
      request.add_input(process_.read_bytes(argument, structure_size));
    } else if (letter == 'z') {
      throw CommandRefusal{fmt::format("the system call {} with an argument {} other than 0",
                                       get_system_call_name(process_.get_call_number()),
                                       index + 1)};
    } else {
      output_address = argument;
      request.add_output(letter == 'b' ? kMaxCommandDataBytes : structure_size, letter == 'b');
    }
  }
  const ModelResponse response = model_.send_request(request);
  process_.write_bytes(output_address, response.output);
  return response.result;
}

ModelFile FileCalls::open_model_file(int base, const std::string& path, int flags, uint32_t mode) {
  const bool is_creating = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  return model_.adopt_file(
      static_cast<int>(check_result(send_request(process_.begin_request(SYS_openat)
                                                     .add_number(translate_descriptor(base))
                                                     .add_text(translate_path(path, true))
                                                     .add_number(flags & ~O_CLOEXEC)
                                                     .add_number(is_creating ? mode : 0)))));
}

int64_t FileCalls::open_descriptor(int base, uint64_t path_address, int flags, uint32_t mode) {
  const std::string path = process_.read_path(path_address);
  const bool is_closed_on_exec = (flags & O_CLOEXEC) != 0;
  // The model cannot open a pipe again, and a duplicate is almost the same.
  std::string rest = path;
  if (const std::optional<int> number = remove_descriptor_prefix(rest); number && rest.empty()) {
    ModelRequest request = process_.begin_request(SYS_lseek);
    request.add_number(translate_descriptor(*number)).add_number(0).add_number(SEEK_CUR);
    if (send_request(request) == -ESPIPE) {
      return process_.add_descriptor(process_.get_descriptor(*number).file, is_closed_on_exec);
    }
  }
  return process_.add_descriptor(open_model_file(base, path, flags, mode), is_closed_on_exec);
}

int64_t FileCalls::create_pipe(int flags) {
  std::array<int, 2> numbers{};
  const ModelResponse response = model_.send_request(
      process_.begin_request(SYS_pipe2).add_output(sizeof numbers).add_number(flags));
  check_result(response.result);
  response.output.copy(reinterpret_cast<char*>(numbers.data()), sizeof numbers);
  for (int& number : numbers) {
    number = process_.add_descriptor(model_.adopt_file(number), (flags & O_CLOEXEC) != 0);
  }
  process_.write_value(get_argument(0), numbers);
  return 0;
}

int64_t FileCalls::replace_descriptor(int flags) {
  const int source = process_.get_int_argument(0);
  const int target = process_.get_int_argument(1);
  const ModelFile file = process_.get_descriptor(source).file;
  if (target < 0 || target > kMaxDescriptorNumber) return -EBADF;
  if (source != target) process_.descriptors[target] = {file, (flags & O_CLOEXEC) != 0};
  return target;
}

int64_t FileCalls::close_descriptor_range() {
  const auto is_in_range = [&](const auto& entry) {
    const auto number = static_cast<uint32_t>(entry.first);
    return number >= static_cast<uint32_t>(get_argument(0)) &&
           number <= static_cast<uint32_t>(get_argument(1));
  };
  for (auto& entry : process_.descriptors) entry.second.is_closed_on_exec |= is_in_range(entry);
  if ((get_argument(2) & CLOSE_RANGE_CLOEXEC) == 0)
    std::erase_if(process_.descriptors, is_in_range);
  return 0;
}

int64_t FileCalls::control_descriptor() {
  ProcessDescriptor& descriptor = process_.get_descriptor(process_.get_int_argument(0));
  const int command = process_.get_int_argument(1);
  const int value = process_.get_int_argument(2);
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (value < 0 || value > kMaxDescriptorNumber) return -EINVAL;
      return process_.add_descriptor(descriptor.file, command == F_DUPFD_CLOEXEC, value);
    case F_GETFD:
      return descriptor.is_closed_on_exec ? FD_CLOEXEC : 0;
    case F_SETFD:
      descriptor.is_closed_on_exec = (value & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
    case F_GETPIPE_SZ:
      return forward_call("fn", 0);
    case F_SETFL:
    case F_SETPIPE_SZ:
      return forward_call("fnn", 0);
    default:
      throw CommandRefusal{fmt::format("fcntl with the command {}", command)};
  }
}

int64_t FileCalls::control_device() {
  ProcessDescriptor& descriptor = process_.get_descriptor(process_.get_int_argument(0));
  switch (const auto request = static_cast<uint32_t>(get_argument(1))) {
    case FIOCLEX:
    case FIONCLEX:
      descriptor.is_closed_on_exec = request == FIOCLEX;
      return 0;
    case FIONREAD:
      return forward_call("fno", sizeof(int));
    case FIONBIO:
      return forward_call("fni", sizeof(int));
    default:
      return -ENOTTY;
  }
}

int64_t FileCalls::lock_file() {
  const int64_t result =
      send_request(process_.begin_request(SYS_flock)
                       .add_number(translate_descriptor(process_.get_int_argument(0)))
                       .add_number(get_argument(1) | LOCK_NB));
  if (result == -EAGAIN && (get_argument(1) & LOCK_NB) == 0) {
    throw CommandRefusal{"blocking on a file lock"};
  }
  return result;
}

// The last component makes the model check the permission to search the directory.
int64_t FileCalls::change_directory(int base, const std::string& path) {
  if (path.empty()) return -ENOENT;
  process_.working_directory = open_model_file(base, path + "/.", O_PATH | O_DIRECTORY, 0);
  return 0;
}

CallOutcome FileCalls::transfer_bytes(bool is_write, bool is_vector, int64_t offset) {
  const int descriptor = *process_.get_descriptor(process_.get_int_argument(0)).file;
  // The address and the size of each buffer.
  std::vector<std::array<uint64_t, 2>> parts{{get_argument(1), get_argument(2)}};
  if (is_vector) {
    if (get_argument(2) > IOV_MAX) return -EINVAL;
    parts.resize(get_argument(2));
    const size_t size = parts.size() * sizeof(iovec);
    process_.read_bytes(get_argument(1), size).copy(reinterpret_cast<char*>(parts.data()), size);
  }
  uint64_t& completed_size = process_.call->completed_size;
  uint64_t part_begin = 0;
  for (const auto& [address, part_size] : parts) {
    while (completed_size < part_begin + part_size) {
      const uint64_t position = address + completed_size - part_begin;
      const uint64_t size =
          std::min<uint64_t>(part_begin + part_size - completed_size, kMaxCommandDataBytes);
      const int64_t file_offset = offset < 0 ? -1 : offset + static_cast<int64_t>(completed_size);
      const ModelResponse response = model_.send_request(
          is_write
              ? create_write_request(descriptor, process_.read_bytes(position, size), file_offset)
              : create_read_request(descriptor, size, file_offset));
      if (response.result == runtime_api::CommandRequest::kWouldBlock &&
          (is_write || completed_size == 0)) {
        process_.call->awaited_files = {
            {descriptor, static_cast<short>(is_write ? POLLOUT : POLLIN)}};
        return std::nullopt;
      }
      if (response.result <= 0) return completed_size != 0 ? completed_size : response.result;
      process_.write_bytes(position, response.output);
      completed_size += std::min<uint64_t>(response.result, size);
      if (!is_write && response.output.size() < size) return completed_size;
    }
    part_begin += part_size;
  }
  return completed_size;
}

int64_t FileCalls::poll_descriptors() {
  const auto count = static_cast<uint32_t>(get_argument(1));
  if (count > kMaxDescriptorNumber + 1) return -EINVAL;
  std::vector<pollfd> entries(count);
  const size_t size = view_poll_entries(entries).size();
  process_.read_bytes(get_argument(0), size).copy(reinterpret_cast<char*>(entries.data()), size);
  std::vector<pollfd>& awaited_files = process_.call->awaited_files = {};
  int64_t ready_count = 0;
  for (pollfd& entry : entries) {
    entry.revents = entry.fd >= 0 && !process_.descriptors.contains(entry.fd) ? POLLNVAL : 0;
    // xargs only asks which descriptors are open, and the model's poll would be a step.
    if (entry.fd >= 0 && entry.revents == 0 && (entry.events != 0 || get_argument(2) != 0)) {
      pollfd query{translate_descriptor(entry.fd), entry.events};
      awaited_files.push_back(query);
      ModelRequest request = process_.begin_request(SYS_poll);
      request.add_updated_input(view_poll_entries({query})).add_number(1).add_number(0);
      model_.send_request(request).output.copy(reinterpret_cast<char*>(&query), sizeof query);
      entry.revents = query.revents;
    }
    if (entry.revents != 0) ++ready_count;
  }
  process_.write_bytes(get_argument(0), view_poll_entries(entries));
  return ready_count;
}

std::string FileCalls::read_file_bytes(const ModelFile& file, uint64_t offset, uint64_t size) {
  std::string bytes;
  while (bytes.size() < size) {
    const uint64_t part_size = std::min<uint64_t>(size - bytes.size(), kMaxCommandDataBytes);
    const ModelResponse response = model_.send_request(
        create_read_request(*file, part_size, static_cast<int64_t>(offset + bytes.size())));
    check_result(response.result);
    bytes += response.output;
    if (response.output.size() < part_size) break;
  }
  return bytes;
}

std::string FileCalls::read_executable_header(const std::string& path, uint64_t size) {
  const ModelFile file = open_model_file(AT_FDCWD, path, O_RDONLY, 0);
  try {
    const std::string header = read_file_bytes(file, 0, size);
    check_result(send_request(
        process_.begin_request(SYS_access).add_text(translate_path(path, false)).add_number(X_OK)));
    return header;
  } catch (const CallError&) {
    throw CallError{EACCES};
  }
}

}  // namespace heddle
