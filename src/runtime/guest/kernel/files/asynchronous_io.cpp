// Linux AIO. As in Linux, io_submit itself executes buffered reads and writes. Each other request
// is an IoJob.

#include <linux/aio_abi.h>

#include <climits>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/held_pointers.h"
#include "runtime/guest/kernel/core/io_workers.h"
#include "runtime/guest/kernel/core/linked_queue.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/descriptors/polling.h"
#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/files/inode.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/state.h"

namespace heddle::runtime {
namespace {

constexpr uint32_t kMaxIoEventCount = 65'536;  // The default of fs.aio-max-nr.

struct IoContext;

struct IoRequest : IoJob {
  void release_pointers() { std::ranges::for_each(held_pointers, &HeldPointer::release); }

  IoContext* context;
  io_event event;
  std::array<HeldPointer, 2> held_pointers;  // Of `event`, until the program has got it.
  int descriptor;
  OpenFile* file;
  OpenFile* event_counter;  // Null without IOCB_FLAG_RESFD.
  bool is_write;
  bool is_sync;
  Transfer transfer;
  OrderingClock completion_clock;
  IoRequest* next;
};

// Its address is the aio_context_t.
struct IoContext {
  // Libraries look for the kernel's ring here. Without its magic number, they call io_getevents.
  std::array<uint64_t, 8> ring_header;
  uint64_t capacity;
  uint64_t running_count;
  LinkedQueue<IoRequest> completed;
  ThreadSet waiters;
  bool is_destroyed;
  IoContext* next;
};

struct alignas(kPageSize) AsynchronousIo {
  IoContext* contexts;
};

constinit AsynchronousIo asynchronous_io{};

IoContext* find_io_context(uint64_t id) {
  IoContext* context = asynchronous_io.contexts;
  while (context != nullptr && to_address(context) != id) context = context->next;
  return context;
}

void execute_io_request(IoJob& job) {
  auto& request = static_cast<IoRequest&>(job);
  if (request.is_sync) {
    request.event.res = synchronize_inode(*request.file->inode, FileContent::kAllOffsets);
  } else if (request.transfer.get_remaining_size() != 0) {
    request.event.res =
        run_transfer(request.descriptor, *request.file, request.transfer, request.is_write);
  }
  request.file->drop_reference();
  request.completion_clock.release();
  IoContext& context = *request.context;
  --context.running_count;
  context.completed.push_node(request);
  wake_threads(context.waiters);
  if (request.event_counter == nullptr) return;
  increment_event_counter(*request.event_counter);
  request.event_counter->drop_reference();
}

int prepare_io_request(const iocb& block, IoRequest& request) {
  const OpenFile& file = *request.file;
  switch (block.aio_lio_opcode) {
    case IOCB_CMD_FSYNC:
    case IOCB_CMD_FDSYNC:
      request.is_sync = true;
      if (block.aio_buf != 0 || block.aio_offset != 0 || block.aio_nbytes != 0 ||
          block.aio_rw_flags != 0)
        return -EINVAL;
      return file.can_synchronize() ? 0 : -EINVAL;
    case IOCB_CMD_POLL:
      refuse_feature("io_submit with IOCB_CMD_POLL");
    case IOCB_CMD_PWRITE:
    case IOCB_CMD_PWRITEV:
      request.is_write = true;
      break;
    case IOCB_CMD_PREAD:
    case IOCB_CMD_PREADV:
      break;
    default:
      return -EINVAL;
  }
  if (!request.transfer.apply_flags(block.aio_rw_flags)) return -EOPNOTSUPP;
  if (const int error = check_direction(&file, -1, request.is_write)) return error;
  if (file.kind == FileKind::kDirectory) return -EINVAL;
  const bool is_vector =
      block.aio_lio_opcode == IOCB_CMD_PREADV || block.aio_lio_opcode == IOCB_CMD_PWRITEV;
  if (const int error =
          load_io_buffers(request.transfer, block.aio_buf, block.aio_nbytes, is_vector))
    return error;
  if (block.aio_offset < 0) return -EINVAL;
  if (file.is_seekable()) request.transfer.offset = block.aio_offset;
  return 0;
}

int submit_io_request(IoContext& context, const iocb* pointer) {
  iocb block{};
  if (const int error = load_from_user(block, pointer)) return error;
  if (block.aio_reserved2 != 0 || block.aio_nbytes > SSIZE_MAX) return -EINVAL;
  if (context.running_count + context.completed.size() >= context.capacity) return -EAGAIN;
  IoRequest& request = *create_object<IoRequest>(IoJob{execute_io_request}, &context);
  request.event = {.data = block.aio_data, .obj = to_address(pointer)};
  request.descriptor = static_cast<int>(block.aio_fildes);
  check_descriptor_use(request.descriptor);
  request.file = find_file(request.descriptor);
  if (request.file == nullptr && !has_modelled_files())
    refuse_feature("io_submit on a file outside `heddle run`");
  if (request.file == nullptr) return -EBADF;
  if ((block.aio_flags & IOCB_FLAG_RESFD) != 0) {
    check_descriptor_use(static_cast<int>(block.aio_resfd));
    request.event_counter = find_file(static_cast<int>(block.aio_resfd));
    if (request.event_counter == nullptr) return -EBADF;
    if (request.event_counter->kind != FileKind::kEventCounter) return -EINVAL;
  }
  if (const int error = prepare_io_request(block, request)) return error;

  request.held_pointers[0].hold(request.event.data);
  request.held_pointers[1].hold(request.event.obj);
  ++context.running_count;
  ++request.file->reference_count;
  if (request.event_counter != nullptr) ++request.event_counter->reference_count;
  const bool is_direct =
      request.file->kind == FileKind::kFile && (request.file->flags & O_DIRECT) != 0;
  request.is_sync || is_direct ? start_io_job(request) : execute_io_request(request);
  return 0;
}

int64_t submit_io_requests(uint64_t id, int64_t count, const iocb* const* pointers) {
  IoContext* context = find_io_context(id);
  if (context == nullptr || count < 0) return -EINVAL;
  for (int64_t index = 0; index < count; ++index) {
    const iocb* pointer = nullptr;
    int error = context->is_destroyed ? -EINVAL : load_from_user(pointer, pointers + index);
    if (error == 0) error = submit_io_request(*context, pointer);
    if (error != 0) return index != 0 ? index : error;
  }
  return count;
}

int64_t get_io_events(uint64_t id, int64_t min_count, int64_t max_count, io_event* events,
                      const timespec* duration) {
  EventTimeout timeout;
  if (const int error = timeout.load_duration(duration)) return error;
  IoContext* context = find_io_context(id);
  if (context == nullptr || min_count < 0 || min_count > max_count) return -EINVAL;
  for (int64_t count = 0;;) {
    while (count < max_count && context->completed.size() != 0) {
      if (!is_user_address(events)) return -EFAULT;
      IoRequest& request = *context->completed.pop_node();
      request.completion_clock.acquire();
      store_to_user(events + count++, request.event);
      request.release_pointers();
    }
    if (context->is_destroyed) return count != 0 ? count : -EINVAL;
    if (count >= min_count || timeout.has_expired()) return count;
    begin_wait_description();
    context->waiters.insert(current_thread_id);
    const int error = timeout.wait_for_event(kNeverNs);
    context->waiters.erase(current_thread_id);
    if (error != 0) return count != 0 ? count : error;
  }
}

// `mask_pointer` addresses the mask's address, which the mask's size follows.
int64_t get_io_events_with_mask(uint64_t id, int64_t min_count, int64_t max_count, io_event* events,
                                const timespec* duration, const uint64_t* const* mask_pointer) {
  const uint64_t* mask = nullptr;
  if (mask_pointer != nullptr && load_from_user(mask, mask_pointer) != 0) return -EFAULT;
  if (const int error = set_call_signal_mask(mask)) return error;
  return get_io_events(id, min_count, max_count, events, duration);
}

int create_io_context(uint32_t event_count, aio_context_t* pointer) {
  aio_context_t id = 0;
  if (const int error = load_from_user(id, pointer)) return error;
  if (id != 0 || event_count == 0) return -EINVAL;
  if (event_count > kMaxIoEventCount) return -EAGAIN;
  forbid_fork("io_setup in a program that forks");
  IoContext* context = create_object<IoContext>();
  // The kernel doubles the count, and its ring fills whole pages.
  context->capacity =
      align_up((2 * event_count + 3) * sizeof(io_event), kPageSize) / sizeof(io_event) - 2;
  context->next = std::exchange(asynchronous_io.contexts, context);
  return store_to_user(pointer, to_address(context));
}

// It waits for the requests in flight, and no signal interrupts that.
int destroy_io_context(uint64_t id) {
  IoContext* context = find_io_context(id);
  if (context == nullptr) return -EINVAL;
  remove_node(asynchronous_io.contexts, context, &IoContext::next);
  context->is_destroyed = true;
  wake_threads(context->waiters);
  uint64_t& blocked_mask = get_kernel_thread().blocked_signals;
  const uint64_t previous_mask = std::exchange(blocked_mask, UINT64_MAX);
  bool& is_cancellation_disabled = get_guest_thread().cancellation.is_disabled;
  const bool was_disabled = std::exchange(is_cancellation_disabled, true);
  begin_wait_description();
  while (context->running_count != 0) wait_in_queue(context->waiters);
  blocked_mask = previous_mask;
  is_cancellation_disabled = was_disabled;
  while (IoRequest* request = context->completed.pop_node()) {
    request->completion_clock.acquire();
    request->release_pointers();
  }
  return 0;
}

constexpr ModelledCall kAsynchronousTable[] = {
    HEDDLE_CALL(io_setup, kProcess, create_io_context),
    HEDDLE_CALL(io_destroy, kProcess, destroy_io_context),
    HEDDLE_CALL(io_submit, kProcess, submit_io_requests),
    HEDDLE_CALL(io_getevents, kProcess, get_io_events),
    HEDDLE_CALL(io_pgetevents, kProcess, get_io_events_with_mask),
    // Linux cannot cancel a read, write or sync of a file.
    HEDDLE_CALL(io_cancel, kProcess, [] { return -EINVAL; }),
};

}  // namespace

constinit const CallList kAsynchronousCalls = kAsynchronousTable;

}  // namespace heddle::runtime
