// io_uring_setup and io_uring_enter.

#include "runtime/guest/host_calls.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/polling.h"
#include "runtime/guest/kernel/io_ring/ring_state.h"
#include "runtime/guest/kernel/processes/processes.h"
#include "runtime/guest/kernel/signals.h"

// Null unless the program contains libuv.
extern "C" [[gnu::weak, gnu::visibility("default")]] int uv_loop_init(void* loop);

namespace heddle::runtime {
namespace {

constexpr uint32_t kMaxSubmissionCount = 32'768;
// Older kernel headers lack the names of these.
constexpr uint32_t kSubmitAllFlag = 1 << 7;
constexpr uint32_t kLargeEntryFlags = 3 << 10;
constexpr uint32_t kSingleIssuerFlag = 1 << 12;
constexpr uint32_t kDeferTaskRunFlag = 1 << 13;
constexpr uint32_t kKnownSetupFlags = (1 << 14) - 1;
constexpr uint32_t kRingFeatures = (1 << 13) - 1;

// libuv creates an epoll instance, then probes for io_uring and works without it. With a ring it
// would need operations that the model lacks.
bool is_libuv_probe(uint32_t entry_count, const io_uring_params& parameters) {
  KernelThread& thread = get_kernel_thread();
  if (uv_loop_init == nullptr || !thread.may_probe_ring) return false;
  // Its optional ring for files precedes the one for epoll_ctl.
  thread.may_probe_ring = (parameters.flags & IORING_SETUP_SQPOLL) != 0;
  return entry_count == (thread.may_probe_ring ? 64 : 256);
}

// Returns the size of a queue for `count` entries, or 0 if that is invalid.
uint32_t round_entry_count(uint32_t count, uint32_t max_count, uint32_t setup_flags) {
  if (count == 0 || (count > max_count && (setup_flags & IORING_SETUP_CLAMP) == 0)) return 0;
  return std::bit_ceil(std::min(count, max_count));
}

void describe_ring(const IoRing& ring, io_uring_params& parameters) {
  const auto get_offset = [&](const auto& field) -> uint32_t {
    return to_address(&field) - to_address(ring.shared);
  };
  const auto describe_queue = [&](const SharedRingFields::Queue& queue, auto& offsets) {
    offsets = {};
    offsets.head = get_offset(queue.head);
    offsets.tail = get_offset(queue.tail);
    offsets.ring_mask = get_offset(queue.mask);
    offsets.ring_entries = get_offset(queue.entry_count);
    offsets.flags = get_offset(queue.flags);
  };
  describe_queue(ring.shared->submissions, parameters.sq_off);
  describe_queue(ring.shared->completions, parameters.cq_off);
  parameters.sq_off.dropped = get_offset(ring.shared->submissions.dropped_count);
  parameters.sq_off.array = get_offset(ring.submission_indexes.front());
  parameters.cq_off.overflow = get_offset(ring.shared->completions.dropped_count);
  parameters.cq_off.cqes = get_offset(ring.completion_entries.front());
  parameters.sq_entries = ring.submission_entries.size();
  parameters.cq_entries = ring.completion_entries.size();
  parameters.features = kRingFeatures;
}

int create_ring(uint32_t entry_count, io_uring_params* pointer) {
  io_uring_params parameters{};
  if (const int error = load_from_user(parameters, pointer)) return error;
  if (is_libuv_probe(entry_count, parameters)) return -ENOSYS;
  if (!has_modelled_files()) refuse_feature("io_uring outside `heddle run`");
  forbid_fork("io_uring in a program that forks");
  const uint32_t flags = parameters.flags;
  if ((flags & ~kKnownSetupFlags) != 0 ||
      (flags & (kDeferTaskRunFlag | kSingleIssuerFlag)) == kDeferTaskRunFlag ||
      (parameters.resv[0] | parameters.resv[1] | parameters.resv[2]) != 0) {
    return -EINVAL;
  }
  if ((flags & (kLargeEntryFlags | IORING_SETUP_R_DISABLED)) != 0)
    refuse_feature("io_uring_setup with IORING_SETUP_SQE128, CQE32 or R_DISABLED");
  const uint32_t submission_count = round_entry_count(entry_count, kMaxSubmissionCount, flags);
  const uint32_t completion_count =
      (flags & IORING_SETUP_CQSIZE) != 0
          ? round_entry_count(parameters.cq_entries, 2 * kMaxSubmissionCount, flags)
          : 2 * submission_count;
  if (submission_count == 0 || completion_count < submission_count) return -EINVAL;
  begin_step(nullptr);
  IoRing* ring = create_object<IoRing>(flags, submission_count, completion_count);
  describe_ring(*ring, parameters);
  store_to_user(pointer, parameters);
  return install_file(ring, O_CLOEXEC);
}

// Collects the consumed entries into chains of links.
class ChainBuilder {
 public:
  // Returns false if the request is invalid, and ends its chain.
  bool add_request(RingRequest& request) {
    request.error = prepare_ring_request(request);
    const bool is_timeout = request.entry.opcode == IORING_OP_LINK_TIMEOUT;
    if (is_timeout && request.error == 0 && (last_ == nullptr || last_->timeout != nullptr))
      request.error = -EINVAL;
    if (last_ == nullptr) {
      chains_.push_node(request);
      first_ = last_ = &request;
    } else if (is_timeout && request.error == 0) {
      last_->timeout = &request;
      request.timed_request = last_;
    } else {
      last_ = last_->successor = &request;
    }
    first_->entry.flags |= request.entry.flags & IOSQE_IO_DRAIN;
    // No request of a chain with an invalid one is issued.
    if (request.error != 0 && first_->error == 0) first_->error = -ECANCELED;
    request.issue_clock.release();
    if ((request.entry.flags & (IOSQE_IO_LINK | IOSQE_IO_HARDLINK)) != 0) return true;
    last_ = nullptr;
    return request.error == 0;
  }

  LinkedQueue<RingRequest>& get_chains() { return chains_; }

 private:
  LinkedQueue<RingRequest> chains_;
  RingRequest* first_ = nullptr;
  RingRequest* last_ = nullptr;  // Null between chains.
};

// Returns the number of entries that it has consumed.
uint32_t submit_entries(IoRing& ring, uint32_t max_count) {
  SharedRingFields::Queue& queue = ring.shared->submissions;
  const auto tail = static_cast<uint32_t>(heddle_call_host({.operation = OperationKind::kAtomicLoad,
                                                            .size = sizeof(uint32_t),
                                                            .order = __ATOMIC_ACQUIRE},
                                                           to_address(&queue.tail), 0, 0));
  // Another thread may have consumed entries beyond a stale tail.
  max_count =
      std::min<int64_t>(max_count, std::clamp<int64_t>(static_cast<int32_t>(tail - queue.head), 0,
                                                       ring.submission_entries.size()));
  ChainBuilder builder;
  uint32_t count = 0;
  while (count < max_count) {
    const uint32_t index = ring.submission_indexes[queue.head++ % ring.submission_indexes.size()];
    if (index >= ring.submission_entries.size()) {
      ++queue.dropped_count;
      break;
    }
    ++count;
    RingRequest& request = *create_object<RingRequest>();
    request.ring = &ring;
    copy_bytes(&request.entry, &ring.submission_entries[index], sizeof request.entry);
    request.held_pointers[0].hold(request.entry.user_data);
    request.held_pointers[1].hold(request.entry.addr);
    if (!builder.add_request(request) && (ring.setup_flags & kSubmitAllFlag) == 0) break;
  }
  if (max_count != 0) call_service(Service::kReportChange, &queue.head);
  submit_chains(ring, builder.get_chains());
  return count;
}

// Applies the signal mask of io_uring_enter, and reads its timeout. Returns 0 or an error.
int load_wait_arguments(bool is_extended, const void* argument, uint64_t size,
                        EventTimeout& timeout) {
  if (!is_extended) return set_call_signal_mask(static_cast<const uint64_t*>(argument));
  io_uring_getevents_arg arguments{};
  if (size != sizeof arguments) return -EINVAL;
  if (const int error = copy_from_user(&arguments, argument, size)) return error;
  if (const int error = timeout.load_duration(to_pointer<timespec>(arguments.ts))) return error;
  return set_call_signal_mask(to_pointer<uint64_t>(arguments.sigmask));
}

// The completion of a timeout ends the wait too.
int wait_for_completions(int descriptor, IoRing& ring, uint32_t min_count, EventTimeout& timeout) {
  const uint64_t timeout_count = ring.timeout_count;
  retry_pending_requests(ring);
  min_count = std::min<uint32_t>(min_count, ring.completion_entries.size());
  int error = 0;
  while (true) {
    ring.flush_overflow();
    if (ring.count_completions() >= min_count || ring.timeout_count != timeout_count) return 0;
    if (error == 0 && timeout.has_expired()) error = -ETIME;
    if (error != 0) return ring.count_completions() != 0 ? 0 : error;
    begin_wait_description();
    describe_descriptor(descriptor, ring);
    ring.waiters[0].insert(current_thread_id);
    error = timeout.wait_for_event(kNeverNs);
    ring.waiters[0].erase(current_thread_id);
  }
}

int64_t enter_ring(int descriptor, uint32_t submit_count, uint32_t min_count, uint32_t flags,
                   const void* argument, uint64_t size) {
  if ((flags & ~(IORING_ENTER_GETEVENTS | IORING_ENTER_SQ_WAKEUP | IORING_ENTER_SQ_WAIT |
                 IORING_ENTER_EXT_ARG)) != 0) {
    return -EINVAL;
  }
  int error = 0;
  IoRing* ring = find_ring(descriptor, error);
  if (ring == nullptr) return error;
  const FileReference reference(*ring);
  const bool is_waiting = (flags & IORING_ENTER_GETEVENTS) != 0;
  uint32_t count = submit_count;
  if ((ring->setup_flags & IORING_SETUP_SQPOLL) != 0) {
    submit_entries(*ring, UINT32_MAX);
  } else if (current_thread_id != ring->creator &&
             (ring->setup_flags & ((submit_count != 0 ? kSingleIssuerFlag : 0) |
                                   (is_waiting ? kDeferTaskRunFlag : 0))) != 0) {
    return -EEXIST;
  } else if (submit_count != 0) {
    count = submit_entries(*ring, submit_count);
  }
  if (is_waiting && count == submit_count) {
    EventTimeout timeout;
    error = load_wait_arguments((flags & IORING_ENTER_EXT_ARG) != 0, argument, size, timeout);
    if (error == 0) error = wait_for_completions(descriptor, *ring, min_count, timeout);
  }
  ring->completion_clock.acquire();
  return count != 0 ? int64_t{count} : error;
}

constexpr ModelledCall kRingTable[] = {
    HEDDLE_CALL(io_uring_setup, kThread, create_ring),
    HEDDLE_CALL(io_uring_enter, kDescriptor, enter_ring),
    HEDDLE_CALL(io_uring_register, kDescriptor, register_ring_resource),
};

}  // namespace

constinit const CallList kRingCalls = kRingTable;

IoRing* find_ring(int descriptor, int& error) {
  OpenFile* file = find_file(descriptor);
  if (file != nullptr && file->kind == FileKind::kRing) return static_cast<IoRing*>(file);
  error = file == nullptr ? -EBADF : -EOPNOTSUPP;
  return nullptr;
}

}  // namespace heddle::runtime
