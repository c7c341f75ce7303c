// As in Linux, the capacity of a pipe is a number of pages, and a write shares the last page if its
// size modulo the page size fits there.

#include <algorithm>
#include <csignal>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/descriptors/packet_queue.h"
#include "runtime/guest/kernel/files/inode.h"
#include "runtime/guest/kernel/signals.h"

namespace heddle::runtime {
namespace {

struct Pipe {
  bool is_full() const { return queue.get_charge() >= page_count; }

  PacketQueue queue;
  uint64_t page_count = 16;
  uint64_t last_page_size = 0;
  OrderingClock close_clock;
};

struct PipeEnd final : OpenFile {
  PipeEnd(Pipe* pipe, Inode* inode, int flags)
      : OpenFile(FileKind::kPipe, inode, flags), pipe(*pipe) {}

  int64_t read_bytes(Transfer& transfer) override {
    if (transfer.get_remaining_size() == 0) return 0;
    if (pipe.queue.is_empty()) {
      pipe.close_clock.acquire();
      return peer != nullptr ? -EAGAIN : 0;
    }
    const bool was_full = pipe.is_full();
    pipe.queue.read_stream(transfer);
    if (was_full && !pipe.is_full() && peer != nullptr) peer->notify_waiters(kOutputEvents);
    return 0;
  }

  int64_t write_bytes(Transfer& transfer) override {
    const uint64_t total_size = transfer.get_remaining_size();
    if (total_size == 0) return 0;
    if (peer == nullptr) {
      pipe.close_clock.acquire();
      raise_signal(SIGPIPE);
      return -EPIPE;
    }
    const uint64_t remainder = total_size % kPageSize;
    if (transfer.get_completed_size() == 0 && remainder != 0 && !pipe.queue.is_empty() &&
        pipe.last_page_size + remainder <= kPageSize) {
      pipe.last_page_size += remainder;
      pipe.queue.append_packet(transfer, remainder, 0);
    }
    while (transfer.get_remaining_size() != 0 && !pipe.is_full()) {
      pipe.last_page_size = std::min(transfer.get_remaining_size(), kPageSize);
      pipe.queue.acquire_space(pipe.page_count);
      pipe.queue.append_packet(transfer, pipe.last_page_size, 1);
    }
    peer->notify_waiters(kInputEvents);
    return transfer.get_remaining_size() != 0 ? -EAGAIN : 0;
  }

  int64_t count_readable_bytes() override { return pipe.queue.count_bytes(); }

  uint32_t get_events() override {
    const uint32_t close_event = is_readable() ? EPOLLHUP : EPOLLERR;
    uint32_t events = peer == nullptr ? close_event : 0;
    if (is_readable() && !pipe.queue.is_empty()) events |= kInputEvents;
    if (is_writable() && !pipe.is_full()) events |= kOutputEvents;
    return events;
  }

  void acquire_events(uint32_t events) override {
    if ((events & kInputEvents) != 0) pipe.queue.acquire_data();
    if ((events & kOutputEvents) != 0) pipe.queue.acquire_space(pipe.page_count);
    if ((events & kFailureEvents) != 0) pipe.close_clock.acquire();
  }

  void finish_close() override {
    if (peer == nullptr) return pipe.queue.discard_packets();
    pipe.close_clock.release();
    peer->peer = nullptr;
    peer->notify_waiters(kAllEvents);
  }

  Pipe& pipe;
  PipeEnd* peer = nullptr;  // Null once the other end is closed.
};

int create_pipe(int* descriptors, int flags) {
  if ((flags & ~(O_CLOEXEC | O_NONBLOCK | O_DIRECT)) != 0) return -EINVAL;
  if ((flags & O_DIRECT) != 0) refuse_feature("pipe2 with O_DIRECT");
  auto* pipe = create_object<Pipe>();
  Inode* inode = create_inode(S_IFIFO | 0600);
  auto* reader = create_object<PipeEnd>(pipe, inode, O_RDONLY | (flags & O_NONBLOCK));
  auto* writer = create_object<PipeEnd>(pipe, inode, O_WRONLY | (flags & O_NONBLOCK));
  reader->peer = writer;
  writer->peer = reader;
  return install_file_pair(reader, writer, flags, descriptors);
}

constexpr ModelledCall kPipeTable[] = {
    HEDDLE_CALL(pipe, kProcess, [](int* descriptors) { return create_pipe(descriptors, 0); }),
    HEDDLE_CALL(pipe2, kProcess, create_pipe),
};

}  // namespace

constinit const CallList kPipeCalls = kPipeTable;

int64_t control_pipe_size(OpenFile& file, int command, uint32_t size) {
  auto& end = static_cast<PipeEnd&>(file);
  if (command == F_SETPIPE_SZ) {
    if (size > uint32_t{1} << 31) return -EINVAL;
    if (size > kMebibyte) return -EPERM;
    const uint64_t page_count = std::bit_ceil(align_up(size, kPageSize) / kPageSize);
    if (page_count < end.pipe.queue.get_charge()) return -EBUSY;
    end.pipe.page_count = page_count;
    if (PipeEnd* writer = end.is_writable() ? &end : end.peer) writer->notify_waiters(kAllEvents);
  }
  return end.pipe.page_count * kPageSize;
}

}  // namespace heddle::runtime
