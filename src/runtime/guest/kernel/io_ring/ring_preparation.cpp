// The checks that io_uring makes when it consumes a submission entry.

#include <sys/socket.h>

#include "runtime/guest/kernel/io_ring/ring_state.h"

namespace heddle::runtime {
namespace {

constexpr auto kModelledOpcodes = std::to_array<uint8_t>(
    {IORING_OP_NOP, IORING_OP_READ, IORING_OP_WRITE, IORING_OP_READV, IORING_OP_WRITEV,
     IORING_OP_READ_FIXED, IORING_OP_WRITE_FIXED, IORING_OP_RECV, IORING_OP_SEND, IORING_OP_FSYNC,
     IORING_OP_POLL_ADD, IORING_OP_POLL_REMOVE, IORING_OP_TIMEOUT, IORING_OP_TIMEOUT_REMOVE,
     IORING_OP_LINK_TIMEOUT, IORING_OP_ASYNC_CANCEL});

[[noreturn]] void refuse_entry(const io_uring_sqe& entry, std::string_view field, uint32_t value) {
  refuse_feature(begin_message("the io_uring operation ")
                     .append_number(entry.opcode)
                     .append_text(" with ")
                     .append_text(field)
                     .append_text(" = ")
                     .append_number(value));
}

void refuse_unknown_bits(const io_uring_sqe& entry, std::string_view field, uint32_t value,
                         uint32_t known_bits) {
  if ((value & ~known_bits) != 0) refuse_entry(entry, field, value);
}

int load_timeout(RingRequest& request, uint64_t address) {
  const uint32_t flags = request.entry.timeout_flags;
  if ((flags & IORING_TIMEOUT_CLOCK_MASK) == IORING_TIMEOUT_CLOCK_MASK) return -EINVAL;
  timespec time{};
  if (const int error = load_from_user(time, to_pointer<timespec>(address))) return error;
  if (time.tv_sec < 0 || time.tv_nsec < 0) return -EINVAL;
  // Linux accepts any number of nanoseconds here.
  time = {std::min<int64_t>(time.tv_sec, UINT32_MAX) + time.tv_nsec / kNanosecondsPerSecond,
          time.tv_nsec % kNanosecondsPerSecond};
  const clockid_t clock = (flags & IORING_TIMEOUT_REALTIME) != 0   ? CLOCK_REALTIME
                          : (flags & IORING_TIMEOUT_BOOTTIME) != 0 ? CLOCK_BOOTTIME
                                                                   : CLOCK_MONOTONIC;
  request.duration_ns =
      (flags & IORING_TIMEOUT_ABS) != 0 ? to_virtual_time(clock, time) : to_nanoseconds(time);
  return 0;
}

int prepare_timeout(RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  if (entry.opcode == IORING_OP_TIMEOUT_REMOVE) {
    refuse_unknown_bits(entry, "timeout_flags", entry.timeout_flags,
                        IORING_TIMEOUT_UPDATE | IORING_TIMEOUT_ABS);
    if (entry.len != 0 || entry.timeout_flags == IORING_TIMEOUT_ABS) return -EINVAL;
    return entry.timeout_flags != 0 ? load_timeout(request, entry.addr2) : 0;
  }
  refuse_unknown_bits(
      entry, "timeout_flags", entry.timeout_flags,
      IORING_TIMEOUT_ABS | IORING_TIMEOUT_CLOCK_MASK | IORING_TIMEOUT_ETIME_SUCCESS);
  if (entry.len != 1 || (entry.opcode == IORING_OP_LINK_TIMEOUT && entry.off != 0)) return -EINVAL;
  return load_timeout(request, entry.addr);
}

}  // namespace

bool is_modelled_opcode(uint32_t opcode) {
  return std::ranges::any_of(kModelledOpcodes, [&](uint32_t known) { return known == opcode; });
}

int prepare_ring_request(RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  if (!is_modelled_opcode(entry.opcode))
    refuse_feature(begin_message("the io_uring operation ").append_number(entry.opcode));
  if (entry.flags >= IOSQE_CQE_SKIP_SUCCESS << 1 || entry.personality != 0) return -EINVAL;
  refuse_unknown_bits(entry, "flags", entry.flags, ~IOSQE_BUFFER_SELECT);
  switch (entry.opcode) {
    case IORING_OP_NOP:
      return 0;
    case IORING_OP_FSYNC:
      return entry.addr != 0 || (entry.fsync_flags & ~IORING_FSYNC_DATASYNC) != 0 ? -EINVAL : 0;
    case IORING_OP_POLL_ADD:
    case IORING_OP_POLL_REMOVE:
      refuse_unknown_bits(entry, "len", entry.len, 0);  // Multishot polls and updates.
      return entry.off != 0 || (entry.opcode == IORING_OP_POLL_ADD && entry.addr != 0) ? -EINVAL
                                                                                       : 0;
    case IORING_OP_TIMEOUT:
    case IORING_OP_TIMEOUT_REMOVE:
    case IORING_OP_LINK_TIMEOUT:
      return prepare_timeout(request);
    case IORING_OP_ASYNC_CANCEL:
      refuse_unknown_bits(
          entry, "cancel_flags", entry.cancel_flags,
          IORING_ASYNC_CANCEL_ALL | IORING_ASYNC_CANCEL_FD | IORING_ASYNC_CANCEL_ANY);
      return entry.off != 0 || entry.len != 0 ? -EINVAL : 0;
    case IORING_OP_RECV:
    case IORING_OP_SEND:
      refuse_unknown_bits(entry, "msg_flags", entry.msg_flags,
                          MSG_DONTWAIT | MSG_WAITALL | MSG_NOSIGNAL | MSG_PEEK | MSG_MORE);
      refuse_unknown_bits(entry, "ioprio", entry.ioprio, IORING_RECVSEND_POLL_FIRST);
      if (entry.addr2 != 0) refuse_feature("an io_uring send with a destination address");
      request.transfer.flags = static_cast<int>(entry.msg_flags) | MSG_NOSIGNAL;
      [[fallthrough]];
    default:
      return load_io_buffers(request.transfer, entry.addr, entry.len,
                             entry.opcode == IORING_OP_READV || entry.opcode == IORING_OP_WRITEV);
  }
}

}  // namespace heddle::runtime
