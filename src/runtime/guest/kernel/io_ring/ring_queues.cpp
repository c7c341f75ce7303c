// The memory that a ring shares with the program, and its completion queue.

#include <sys/mman.h>

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/files/inode.h"
#include "runtime/guest/kernel/io_ring/io_ring.h"
#include "runtime/guest/kernel/io_ring/ring_state.h"

namespace heddle::runtime {
namespace {

struct alignas(kPageSize) RingList {
  IoRing* first;
};

constinit RingList ring_list{};

// A mapping is the model's own memory, so all mappings of one offset have the same address.
AddressRange get_ring_memory(const IoRing& ring, uint64_t offset) {
  const auto get_pages = [](const void* begin, const auto& last_array) -> AddressRange {
    return {to_address(begin), align_up(to_address(std::to_address(last_array.end())), kPageSize)};
  };
  if (offset == IORING_OFF_SQES)
    return get_pages(ring.submission_entries.data(), ring.submission_entries);
  if (offset != IORING_OFF_SQ_RING && offset != IORING_OFF_CQ_RING) return {};
  return get_pages(ring.shared, ring.submission_indexes);
}

void* allocate_ring_pages(uint64_t size) { return allocate_memory(align_up(size, kPageSize)); }

void set_overflow_flag(SharedRingFields& shared, bool is_set) {
  uint32_t& flags = shared.submissions.flags;
  flags = (flags & ~IORING_SQ_CQ_OVERFLOW) | (is_set ? IORING_SQ_CQ_OVERFLOW : 0);
  call_service(Service::kReportChange, &flags);
}

}  // namespace

IoRing::IoRing(uint32_t setup_flags, uint32_t submission_count, uint32_t completion_count)
    : OpenFile(FileKind::kRing, create_inode(0600), O_RDWR), setup_flags(setup_flags) {
  shared = static_cast<SharedRingFields*>(
      allocate_ring_pages(sizeof *shared + completion_count * sizeof(io_uring_cqe) +
                          submission_count * sizeof(uint32_t)));
  shared->submissions = {.mask = submission_count - 1, .entry_count = submission_count};
  shared->completions = {.mask = completion_count - 1, .entry_count = completion_count};
  shared->ring = poll_job.ring = this;
  // The polling thread always sleeps, so the program submits through io_uring_enter.
  if ((setup_flags & IORING_SETUP_SQPOLL) != 0) shared->submissions.flags = IORING_SQ_NEED_WAKEUP;
  completion_entries = {reinterpret_cast<io_uring_cqe*>(shared + 1), completion_count};
  submission_indexes = {reinterpret_cast<uint32_t*>(std::to_address(completion_entries.end())),
                        submission_count};
  submission_entries = {
      static_cast<io_uring_sqe*>(allocate_ring_pages(submission_count * sizeof(io_uring_sqe))),
      submission_count};
  next_ring = std::exchange(ring_list.first, this);
}

uint32_t IoRing::get_events() {
  const bool is_full =
      shared->submissions.tail - shared->submissions.head >= submission_entries.size();
  return (count_completions() != 0 || overflow.size() != 0 ? kInputEvents : 0) |
         (is_full ? 0 : kOutputEvents);
}

void IoRing::finish_close() {
  remove_node(ring_list.first, this, &IoRing::next_ring);
  discard_pending_requests(*this);
  // No completion can be read any more, so none holds a pointer.
  shared->completions.head = reserved_tail;
  while (OverflowedCompletion* completion = overflow.pop_node()) completion->held_data.release();
  release_ring_resources(*this);
}

bool IoRing::try_post_completion(uint64_t user_data, int32_t result) {
  if (reserved_tail - shared->completions.head >= completion_entries.size()) return false;
  ++reserved_tail;
  const auto tail = static_cast<uint32_t>(heddle_call_host(
      {.operation = OperationKind::kAtomicAdd, .size = sizeof(uint32_t), .order = __ATOMIC_ACQ_REL},
      to_address(&shared->completions.tail), 1, 0));
  io_uring_cqe& entry = completion_entries[tail % completion_entries.size()];
  entry.user_data = user_data;
  entry.res = result;
  entry.flags = 0;
  add_pointer_root(user_data, &shared->completions.head, tail);
  return true;
}

void IoRing::post_completion(uint64_t user_data, int32_t result) {
  if (overflow.size() != 0 || !try_post_completion(user_data, result)) {
    OverflowedCompletion& completion = *create_object<OverflowedCompletion>(user_data, result);
    completion.held_data.hold(user_data);
    overflow.push_node(completion);
    set_overflow_flag(*shared, true);
  }
  completion_clock.release();
  notify_waiters(kInputEvents);
  if (event_counter != nullptr && (shared->completions.flags & IORING_CQ_EVENTFD_DISABLED) == 0)
    increment_event_counter(*event_counter);
}

void IoRing::flush_overflow() {
  while (overflow.size() != 0 &&
         reserved_tail - shared->completions.head < completion_entries.size()) {
    OverflowedCompletion& completion = *overflow.pop_node();
    if (overflow.size() == 0) set_overflow_flag(*shared, false);
    completion_clock.acquire();
    try_post_completion(completion.user_data, completion.result);
    completion.held_data.release();
    completion_clock.release();
    notify_waiters(kInputEvents);
  }
}

int64_t map_ring(OpenFile& file, uint64_t size, int flags, uint64_t offset) {
  auto& ring = static_cast<IoRing&>(file);
  if ((flags & (MAP_FIXED | MAP_FIXED_NOREPLACE)) != 0) return -EINVAL;
  const AddressRange memory = get_ring_memory(ring, offset);
  if (size == 0 || size > memory.size()) return -EINVAL;
  ++ring.mapping_count;
  ++ring.reference_count;
  return static_cast<int64_t>(memory.begin);
}

bool unmap_ring(uint64_t address) {
  if (!kKernelArenas.get_range().contains(address)) return false;
  begin_step(nullptr);
  for (IoRing* ring = ring_list.first; ring != nullptr; ring = ring->next_ring) {
    if (ring->mapping_count != 0 && (address == to_address(ring->shared) ||
                                     address == to_address(ring->submission_entries.data()))) {
      --ring->mapping_count;
      ring->drop_reference();
      break;
    }
  }
  return true;
}

void observe_ring_completions(void* library_ring) {
  constexpr size_t kTailPointerIndex = 14;  // Of cq.ktail, in liburing.so.2.
  const uint64_t tail_address = static_cast<const uint64_t*>(library_ring)[kTailPointerIndex];
  if (!kKernelArenas.get_range().contains(tail_address)) return;
  // The library reads the newest value, as a plain load does.
  heddle_call_host({.operation = OperationKind::kAtomicLoad,
                    .size = sizeof(uint32_t),
                    .order = runtime_api::kPlainOrder},
                   tail_address, 0, 0);
  to_pointer<SharedRingFields>(tail_address / kPageSize * kPageSize)
      ->ring->completion_clock.acquire();
}

}  // namespace heddle::runtime
