// read, write and their relatives.

#include <sys/socket.h>

#include <unistd.h>
#include <algorithm>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {
namespace {

int64_t transfer_buffer(int descriptor, iovec buffer, int64_t offset, bool is_write,
                        bool is_checked) {
  OpenFile* file = find_file(descriptor);
  if (const int error = check_direction(file, offset, is_write)) return error;
  Transfer transfer;
  transfer.offset = offset;
  transfer.is_checked = false;
  if (const int error = transfer.set_buffers(&buffer, 1)) return error;
  transfer.is_checked = is_checked;
  if (buffer.iov_len == 0 && !is_write && file->kind == FileKind::kSocket) return 0;
  return run_transfer(descriptor, *file, transfer, is_write);
}

template <bool kIsWrite>
int64_t transfer_at_current_offset(int descriptor, void* buffer, size_t size) {
  return transfer_buffer(descriptor, {buffer, size}, -1, kIsWrite,
                         get_kernel_thread().is_direct_call);
}

template <bool kIsWrite>
int64_t transfer_at_offset(int descriptor, void* buffer, size_t size, int64_t offset) {
  return offset < 0 ? -EINVAL : transfer_buffer(descriptor, {buffer, size}, offset, kIsWrite, true);
}

template <bool kIsWrite>
int64_t transfer_vector(int descriptor, const iovec* parts, uint32_t part_count, int64_t offset,
                        uint64_t /*high_offset*/, int flags) {
  if (offset < -1) return -EINVAL;
  OpenFile* file = find_file(descriptor);
  if (const int error = check_direction(file, offset, kIsWrite)) return error;
  Transfer transfer;
  transfer.offset = offset;
  if (const int error = transfer.set_buffers(parts, part_count)) return error;
  if (transfer.get_remaining_size() == 0) return 0;
  if (!transfer.apply_flags(flags)) return -EOPNOTSUPP;
  return run_transfer(descriptor, *file, transfer, kIsWrite);
}

template <bool kIsWrite>
int64_t transfer_vector_at_offset(int descriptor, const iovec* parts, uint32_t part_count,
                                  int64_t offset) {
  return offset < 0 ? -EINVAL
                    : transfer_vector<kIsWrite>(descriptor, parts, part_count, offset, 0, 0);
}

template <bool kIsWrite>
int64_t transfer_vector_at_current_offset(int descriptor, const iovec* parts, uint32_t part_count) {
  return transfer_vector<kIsWrite>(descriptor, parts, part_count, -1, 0, 0);
}

// An offset pointer that is null stands for the file's current offset.
int64_t copy_between_files(int input, int64_t* input_pointer, int output, int64_t* output_pointer,
                           uint64_t size) {
  for (int descriptor : {input, output}) check_descriptor_use(descriptor);
  OpenFile* source = find_file(input);
  if (!has_modelled_files()) refuse_feature("sendfile to a pipe or socket outside `heddle run`");
  if (const int error = check_direction(source, -1, false)) return error;
  if (const int error = check_direction(find_file(output), -1, true)) return error;
  int64_t input_offset = source->offset;
  int64_t output_offset = 0;
  if (input_pointer != nullptr && load_from_user(input_offset, input_pointer) != 0) return -EFAULT;
  if (output_pointer != nullptr && load_from_user(output_offset, output_pointer) != 0)
    return -EFAULT;
  if (input_offset < 0 || output_offset < 0 || source->kind != FileKind::kFile ||
      (find_file(output)->flags & O_APPEND) != 0) {
    return -EINVAL;
  }
  auto& buffer = get_kernel_thread().buffer;
  uint64_t copied_size = 0;
  int64_t result = 0;
  while (copied_size < size) {
    iovec part{buffer.data(), std::min(buffer.size(), size - copied_size)};
    result = transfer_buffer(input, part, input_offset + copied_size, false, false);
    if (result <= 0) break;
    part.iov_len = result;
    result = transfer_buffer(
        output, part, output_pointer != nullptr ? output_offset + copied_size : -1, true, false);
    if (result <= 0) break;
    copied_size += result;
    if (static_cast<uint64_t>(result) < part.iov_len) break;
  }
  if (output_pointer != nullptr) store_to_user(output_pointer, output_offset + copied_size);
  if (input_pointer != nullptr) {
    store_to_user(input_pointer, input_offset + copied_size);
  } else {
    source->offset += copied_size;
  }
  return copied_size != 0 ? copied_size : result;
}

int64_t send_file(int output, int input, int64_t* offset, uint64_t size) {
  return copy_between_files(input, offset, output, nullptr, size);
}

int64_t copy_range(int input, int64_t* input_offset, int output, int64_t* output_offset,
                   uint64_t size, int flags) {
  const OpenFile* source = find_file(input);
  const OpenFile* target = find_file(output);
  if (source == nullptr || target == nullptr) return -EBADF;
  if (flags != 0) return -EINVAL;
  if (source->kind == FileKind::kDirectory || target->kind == FileKind::kDirectory) return -EISDIR;
  if (source->kind != FileKind::kFile || target->kind != FileKind::kFile) return -EINVAL;
  if ((target->flags & O_APPEND) != 0) return -EBADF;
  return copy_between_files(input, input_offset, output, output_offset, size);
}

constexpr ModelledCall kTransferTable[] = {
    HEDDLE_CALL(read, kDescriptor, transfer_at_current_offset<false>),
    HEDDLE_CALL(write, kDescriptor, transfer_at_current_offset<true>),
    HEDDLE_CALL(pread64, kDescriptor, transfer_at_offset<false>),
    HEDDLE_CALL(pwrite64, kDescriptor, transfer_at_offset<true>),
    HEDDLE_CALL(readv, kDescriptor, transfer_vector_at_current_offset<false>),
    HEDDLE_CALL(writev, kDescriptor, transfer_vector_at_current_offset<true>),
    HEDDLE_CALL(preadv, kDescriptor, transfer_vector_at_offset<false>),
    HEDDLE_CALL(pwritev, kDescriptor, transfer_vector_at_offset<true>),
    HEDDLE_CALL(preadv2, kDescriptor, transfer_vector<false>),
    HEDDLE_CALL(pwritev2, kDescriptor, transfer_vector<true>),
    HEDDLE_CALL(sendfile, kDescriptor, send_file),
    HEDDLE_CALL(copy_file_range, kDescriptor, copy_range),
};

}  // namespace

constinit const CallList kTransferCalls = kTransferTable;

void offer_partial_write(const SystemCall& call) {
  const bool has_offset = call.number == SYS_pwrite64 || call.number == SYS_pwritev;
  const bool is_vector = call.number == SYS_writev || call.number == SYS_pwritev;
  if (call.number != SYS_write && !has_offset && !is_vector) return;
  const auto descriptor = static_cast<int>(call.arguments[0]);
  OpenFile* file = find_file(descriptor);
  if (file == nullptr || file->kind != FileKind::kFile || !file->is_writable() ||
      (file->flags & O_DIRECT) != 0) {
    return;
  }
  Transfer transfer;
  transfer.is_checked = false;
  if (has_offset) transfer.offset = static_cast<int64_t>(call.arguments[3]);
  const iovec buffer{to_pointer(call.arguments[1]), call.arguments[2]};
  if ((has_offset && transfer.offset < 0) ||
      transfer.set_buffers(is_vector ? to_pointer<iovec>(call.arguments[1]) : &buffer,
                           is_vector ? static_cast<uint32_t>(call.arguments[2]) : 1) != 0) {
    return;
  }
  uint64_t begin = has_offset ? transfer.offset : file->offset;
  if ((file->flags & O_APPEND) != 0) begin = file->inode->content.get_size();
  const uint64_t size = kPageSize - begin % kPageSize;
  if (transfer.get_remaining_size() <= size) return;
  const uint64_t boundary_count =
      align_up(transfer.get_remaining_size() - size, kPageSize) / kPageSize;
  constexpr uint64_t kMaxBoundaryCount = Choice::kIndexLimit - 1;
  if (boundary_count > kMaxBoundaryCount) report_restriction(kKillRestriction);
  const std::optional<uint32_t> index =
      offer_deviation(ChoiceKind::kShortTransfer, std::min(boundary_count, kMaxBoundaryCount));
  if (!index) return;
  transfer.limit_remaining_size(size + *index * kPageSize);
  run_transfer(descriptor, *file, transfer, true);
}

int check_direction(const OpenFile* file, int64_t offset, bool is_write) {
  if (file == nullptr) return -EBADF;
  if (offset >= 0 && !file->is_seekable()) return -ESPIPE;
  if (file->kind == FileKind::kEpoll || file->kind == FileKind::kRing ||
      (is_write && file->kind == FileKind::kTimer))
    return -EINVAL;
  return (is_write ? file->is_writable() : file->is_readable()) ? 0 : -EBADF;
}

int64_t run_transfer(int descriptor, OpenFile& file, Transfer& transfer, bool is_write) {
  // For a file that is registered with io_uring, `descriptor` is an index of the ring.
  transfer.is_standard_stream = descriptor <= STDERR_FILENO && find_file(descriptor) == &file;
  const auto continue_transfer = [&] {
    return is_write ? file.write_bytes(transfer) : file.read_bytes(transfer);
  };
  int64_t result = continue_transfer();
  if (result == -EAGAIN && (transfer.flags & MSG_DONTWAIT) == 0) {
    const FileReference reference(file);
    for (uint64_t deadline_ns = 0; result == -EAGAIN; result = continue_transfer()) {
      result = file.wait_for_change(descriptor, is_write, deadline_ns);
      if (result != 0) break;
    }
  }
  return result <= 0 && transfer.get_completed_size() != 0 ? transfer.get_completed_size() : result;
}

}  // namespace heddle::runtime
