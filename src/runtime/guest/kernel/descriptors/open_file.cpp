// In a program that was started directly, descriptors that are not in the table are real, and a
// real descriptor of /dev/null reserves the number of each one that is.

#include "runtime/guest/kernel/descriptors/open_file.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <unistd.h>
#include <algorithm>

#include "runtime/abi/transitions.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/command_files.h"
#include "runtime/guest/kernel/files/file_locks.h"
#include "runtime/guest/kernel/machine_identity.h"

namespace heddle::runtime {

// For the race detector, a use of a descriptor reads one of these bytes, and closing it writes
// them.
struct CheckedBytes {
  char other_use;
  // Only a direct call of close writes this one. fflush(NULL) and exit write the streams of other
  // threads, and an invisible lock orders that with fclose.
  char stream_write;
};

struct alignas(kPageSize) DescriptorTable {
  static constexpr int kLowDescriptorCount = 256;

  struct Flags {
    bool is_open;
    bool is_closed_on_exec;
    bool is_unscheduled;
  };

  std::array<Flags, kMaxDescriptorCount> flags;
  std::array<OpenFile*, kMaxDescriptorCount> files;
  // A number that is opened again gets new bytes. Null if the descriptor's calls are not steps.
  std::array<const CheckedBytes*, kMaxDescriptorCount> checked_bytes;
  // Closing a descriptor happens before the next call that returns its number.
  std::array<OrderingClock, kMaxDescriptorCount> reuse_clocks;
  bool has_high_descriptor;  // One from kLowDescriptorCount up has been open.

  // Calls visit(descriptor) for each open one.
  void for_each_descriptor(auto visit) const {
    const int count = has_high_descriptor ? kMaxDescriptorCount : kLowDescriptorCount;
    for (int descriptor = 0; descriptor < count; ++descriptor) {
      if (flags[descriptor].is_open) visit(descriptor);
    }
  }
};

namespace {

// Of process 0.
constinit DescriptorTable table asm("descriptor_table"){};

DescriptorTable& get_table(ProcessId process = get_current_process()) {
  return process != 0 ? *get_kernel_process(process).descriptors : table;
}

bool is_in_table(int descriptor) { return descriptor >= 0 && descriptor < kMaxDescriptorCount; }

// `descriptor` must be in the table.
void clear_entry(int descriptor) {
  DescriptorTable& descriptors = get_table();
  OpenFile* file = descriptors.files[descriptor];
  if (file == nullptr) return;
  descriptors.files[descriptor] = nullptr;
  descriptors.flags[descriptor] = {};
  if (file->kind != FileKind::kPath) remove_locks(*file->inode, {.process = get_current_process()});
  if (file->reference_count > 1) file->duplicate_clock.release();
  file->drop_reference();
}

void close_entry(int descriptor) {
  if (const CheckedBytes* bytes = get_table().checked_bytes[descriptor]) {
    heddle_check_write(bytes, get_kernel_thread().is_direct_call ? sizeof *bytes : 1);
    get_table().reuse_clocks[descriptor].release();
  }
  clear_entry(descriptor);
}

// Replacing an open descriptor is atomic, so it races with no use.
int set_entry(int descriptor, OpenFile* file, int flags, bool is_scheduled) {
  if (!get_table().flags[descriptor].is_open) {
    get_table().checked_bytes[descriptor] = is_scheduled ? create_object<CheckedBytes>() : nullptr;
  }
  ++file->reference_count;
  clear_entry(descriptor);
  if (descriptor >= DescriptorTable::kLowDescriptorCount) get_table().has_high_descriptor = true;
  get_table().files[descriptor] = file;
  get_table().flags[descriptor] = {true, (flags & O_CLOEXEC) != 0, !is_scheduled};
  return descriptor;
}

int reserve_real_descriptor(int minimum) {
  const int64_t lowest = forward_call(SYS_open, {to_address("/dev/null")});
  if (lowest < 0 || lowest >= minimum) return lowest;
  const int64_t descriptor = forward_call(
      SYS_fcntl, {static_cast<uint64_t>(lowest), F_DUPFD, static_cast<uint64_t>(minimum)});
  forward_call(SYS_close, {static_cast<uint64_t>(lowest)});
  return descriptor;
}

int add_entry(int minimum, OpenFile* file, int flags, bool is_scheduled) {
  const FileReference reference(*file);
  int descriptor = has_modelled_files() ? minimum : reserve_real_descriptor(minimum);
  while (is_in_table(descriptor) && get_table().flags[descriptor].is_open) ++descriptor;
  if (static_cast<uint64_t>(descriptor) >= get_descriptor_limit()) return -EMFILE;
  if (!is_in_table(descriptor)) refuse_feature("more than 16,384 open descriptors");
  if (is_scheduled) get_table().reuse_clocks[descriptor].acquire();
  return set_entry(descriptor, file, flags, is_scheduled);
}

int duplicate_descriptor(int descriptor, int minimum, int flags) {
  OpenFile* file = find_file_or_path(descriptor);
  if (file == nullptr) return -EBADF;
  if (!is_in_table(minimum)) return -EINVAL;
  return add_entry(minimum, file, flags, !get_table().flags[descriptor].is_unscheduled);
}

int replace_descriptor(uint32_t source, uint32_t target, uint32_t flags) {
  if (source == target || (flags & ~O_CLOEXEC) != 0) return -EINVAL;
  if (!is_in_table(target)) return -EBADF;
  check_descriptor_use(source);
  OpenFile* file = find_file_or_path(source);
  if (!has_modelled_files()) {
    const int result = forward_call(SYS_dup3, {source, target, flags});
    if (result >= 0) clear_entry(target);
    if (result < 0 || file == nullptr) return result;
  }
  if (file == nullptr) return -EBADF;
  return set_entry(target, file, flags, !get_table().flags[source].is_unscheduled);
}

int64_t replace_or_keep_descriptor(int source, int target) {
  if (source != target) return replace_descriptor(source, target, 0);
  if (!has_modelled_files()) return kNotModelled;
  return find_file_or_path(source) != nullptr ? target : -EBADF;
}

int64_t close_descriptor_range(uint32_t first, uint32_t last, uint32_t flags) {
  constexpr uint32_t kUnshareFlag = 2;
  constexpr uint32_t kCloseOnExecFlag = 4;
  if (first > last || (flags & ~(kUnshareFlag | kCloseOnExecFlag)) != 0) return -EINVAL;
  for (uint32_t descriptor = first; descriptor <= last && is_in_table(descriptor); ++descriptor) {
    if (!get_table().flags[descriptor].is_open) continue;
    get_table().flags[descriptor].is_closed_on_exec = true;
    if ((flags & kCloseOnExecFlag) == 0) close_entry(descriptor);
  }
  return has_modelled_files() ? 0 : kNotModelled;
}

int64_t control_file(int descriptor, OpenFile& file, int command, uint64_t argument) {
  constexpr int kChangeableFlags = O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME;
  switch (command) {
    case F_SETFL:
      if ((argument & O_ASYNC) != 0) refuse_feature("fcntl with O_ASYNC");
      file.flags = (file.flags & ~kChangeableFlags) | (argument & kChangeableFlags);
      return 0;
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
    case F_OFD_GETLK:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      return control_record_lock(descriptor, file, command, to_pointer<struct flock>(argument));
    case F_GETPIPE_SZ:
    case F_SETPIPE_SZ:
      return file.kind == FileKind::kPipe ? control_pipe_size(file, command, argument) : -EBADF;
    case F_SET_RW_HINT:
      return 0;
    case F_SETOWN:
    case F_SETOWN_EX:
    case F_SETSIG:
    case F_SETLEASE:
    case F_NOTIFY:
    case F_ADD_SEALS:
    case F_GET_SEALS:
      refuse_feature("fcntl for signals, leases or seals");
    default:
      return -EINVAL;
  }
}

int64_t control_descriptor(int descriptor, int command, uint64_t argument) {
  OpenFile* file = find_file_or_path(descriptor);
  if (file == nullptr) return -EBADF;
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      return duplicate_descriptor(descriptor, argument, command == F_DUPFD ? 0 : O_CLOEXEC);
    case F_GETFD:
      return get_table().flags[descriptor].is_closed_on_exec ? FD_CLOEXEC : 0;
    case F_SETFD:
      get_table().flags[descriptor].is_closed_on_exec = (argument & FD_CLOEXEC) != 0;
      return 0;
    case F_GETFL:
      return file->flags;
    default:
      return file->kind == FileKind::kPath ? -EBADF
                                           : control_file(descriptor, *file, command, argument);
  }
}

int64_t control_device(int descriptor, uint32_t request, int* argument) {
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  switch (request) {
    case FIOCLEX:
    case FIONCLEX:
      return control_descriptor(descriptor, F_SETFD, request == FIOCLEX ? FD_CLOEXEC : 0);
    case FIONBIO: {
      int is_enabled = 0;
      if (const int error = load_from_user(is_enabled, argument)) return error;
      file->flags = (file->flags & ~O_NONBLOCK) | (is_enabled != 0 ? O_NONBLOCK : 0);
      return 0;
    }
    case FIONREAD: {
      const int64_t size = file->count_readable_bytes();
      return size < 0 ? size : store_to_user(argument, size);
    }
    default:
      if (file->kind != FileKind::kSocket) return -ENOTTY;
      if (request == SIOCATMARK) return store_to_user(argument, 0);
      if (request == TIOCOUTQ) return store_to_user(argument, file->count_unsent_bytes());
      if (_IOC_TYPE(request) == _IOC_TYPE(SIOCGIFCONF))
        refuse_feature("ioctl on a network interface");
      return -ENOTTY;
  }
}

constexpr ModelledCall kDescriptorTable[] = {
    HEDDLE_CALL(close, kDescriptor, close_descriptor),
    HEDDLE_CALL(close_range, kProcess, close_descriptor_range),
    HEDDLE_CALL(dup, kDescriptor,
                [](int descriptor) { return duplicate_descriptor(descriptor, 0, 0); }),
    HEDDLE_CALL(dup2, kProcess, replace_or_keep_descriptor),
    HEDDLE_CALL(dup3, kProcess, replace_descriptor),
    HEDDLE_CALL(fcntl, kDescriptor, control_descriptor),
    HEDDLE_CALL(flock, kDescriptor, lock_whole_file),
    HEDDLE_CALL(ioctl, kDescriptor, control_device),
};

}  // namespace

constinit const CallList kDescriptorCalls = kDescriptorTable;

void OpenFile::notify_waiters(uint32_t events) {
  if ((events & ~kOutputEvents) != 0) wake_threads(waiters[0]);
  if ((events & ~kInputEvents) != 0) wake_threads(waiters[1]);
  notify_watchers(*this, events);
}

void OpenFile::drop_reference() {
  if (--reference_count != 0) return;
  duplicate_clock.acquire();
  remove_watchers(*this);
  remove_locks(*inode, {this});
  finish_close();
}

int OpenFile::wait_for_change(int descriptor, bool is_output, uint64_t& deadline_ns) {
  if ((flags & O_NONBLOCK) != 0) return -EAGAIN;
  if (deadline_ns == 0) deadline_ns = compute_deadline_ns(timeouts_ns[is_output]);
  begin_wait_description();
  describe_descriptor(descriptor, *this);
  const uint64_t event_time_ns = advance_timers();
  if (kind == FileKind::kTimer && get_events() != 0) return 0;
  const int error = wait_in_queue(waiters[is_output], std::min(deadline_ns, event_time_ns));
  if (error == -ETIMEDOUT && event_time_ns < deadline_ns) return 0;
  if (error == -EINTR && deadline_ns == kNeverNs) return -kRestartError;
  return error == -ETIMEDOUT ? -EAGAIN : error;
}

OpenFile* find_file_or_path(int descriptor) {
  if (is_in_table(descriptor)) return get_table().files[descriptor];
  const CommandFiles* files = get_kernel_thread().command_files;
  return files != nullptr ? files->find_file(descriptor) : nullptr;
}

const OpenFile* find_file_of_process(ProcessId process, int descriptor) {
  return is_in_table(descriptor) ? get_table(process).files[descriptor] : nullptr;
}

OpenFile* find_file(int descriptor) {
  OpenFile* file = find_file_or_path(descriptor);
  return file != nullptr && file->kind != FileKind::kPath ? file : nullptr;
}

int install_file(OpenFile* file, int flags, bool is_scheduled) {
  if (CommandFiles* files = get_kernel_thread().command_files) return files->add_file(*file);
  return add_entry(0, file, flags, is_scheduled);
}

int install_file_pair(OpenFile* first, OpenFile* second, int flags, int* descriptors) {
  if (!is_user_address(descriptors)) return -EFAULT;
  const std::array pair{install_file(first, flags), install_file(second, flags)};
  if (pair[1] >= 0) return copy_to_user(descriptors, pair.data(), sizeof pair);
  close_descriptor(pair[0]);
  return pair[1];
}

int close_descriptor(int descriptor) {
  if (find_file_or_path(descriptor) == nullptr) return -EBADF;
  close_entry(descriptor);
  return has_modelled_files() ? 0 : forward_call(SYS_close, {static_cast<uint64_t>(descriptor)});
}

DescriptorTable* copy_descriptors() {
  const DescriptorTable& source = get_table();
  auto* copy = static_cast<DescriptorTable*>(allocate_memory(sizeof source));
  copy->has_high_descriptor = source.has_high_descriptor;
  source.for_each_descriptor([&](int descriptor) {
    copy->flags[descriptor] = source.flags[descriptor];
    ++(copy->files[descriptor] = source.files[descriptor])->reference_count;
    if (source.checked_bytes[descriptor] != nullptr)
      copy->checked_bytes[descriptor] = create_object<CheckedBytes>();
  });
  return copy;
}

bool close_all_descriptors() {
  bool has_scheduled_descriptor = false;
  get_table().for_each_descriptor([&](int descriptor) {
    has_scheduled_descriptor |= !get_table().flags[descriptor].is_unscheduled;
    clear_entry(descriptor);
  });
  return has_scheduled_descriptor;
}

void close_descriptors_on_exec() {
  const DescriptorTable& descriptors = get_table();
  descriptors.for_each_descriptor([&](int descriptor) {
    if (descriptors.flags[descriptor].is_closed_on_exec) clear_entry(descriptor);
  });
}

void replace_standard_input(OpenFile& file) {
  ++file.reference_count;
  table.files[STDIN_FILENO] = &file;
}

void check_descriptor_use(int descriptor, bool is_stream_write) {
  if (!is_in_table(descriptor)) return;
  if (const CheckedBytes* bytes = get_table().checked_bytes[descriptor]) {
    heddle_check_read(is_stream_write ? &bytes->stream_write : &bytes->other_use, 1);
  }
}

void begin_descriptor_step(int descriptor, bool is_stream_write) {
  if (!is_in_table(descriptor)) return begin_step(nullptr);
  if (!get_table().flags[descriptor].is_unscheduled)
    begin_step(to_pointer(to_address(&table) + descriptor));
  check_descriptor_use(descriptor, is_stream_write);
}

void begin_wait_description() { begin_message(get_kernel_thread().call_name); }

std::string_view get_file_kind_name(FileKind kind) {
  static constexpr std::string_view kKindNames[] = {"path",   "file",   "directory", "device",
                                                    "output", "pipe",   "eventfd",   "timerfd",
                                                    "epoll",  "socket", "io_uring"};
  return kKindNames[static_cast<int>(kind)];
}

void describe_descriptor(int descriptor, const OpenFile& file) {
  Message& message = get_kernel_thread().message;
  message.append_text(message.characters[message.size - 1] == ')' ? ", descriptor "
                                                                  : " on descriptor ");
  message.append_number(descriptor).append_text(" (");
  message.append_text(get_file_kind_name(file.kind)).append_text(")");
}

}  // namespace heddle::runtime
