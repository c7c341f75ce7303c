// The life of an io_uring request, from its issue to its completion.

#include <sys/socket.h>

#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/files/inode.h"
#include "runtime/guest/kernel/io_ring/ring_state.h"
#include "runtime/guest/kernel/sockets/socket.h"

namespace heddle::runtime {
namespace {

using RequestState = RingRequest::State;

// The result of an operation that has not finished.
constexpr int64_t kInProgress = INT64_MIN;

bool is_ring_write(const RingRequest& request) {
  const uint8_t opcode = request.entry.opcode;
  return opcode == IORING_OP_WRITE || opcode == IORING_OP_WRITEV ||
         opcode == IORING_OP_WRITE_FIXED || opcode == IORING_OP_SEND;
}

bool is_socket_request(const RingRequest& request) {
  return request.entry.opcode == IORING_OP_SEND || request.entry.opcode == IORING_OP_RECV;
}

uint32_t get_awaited_events(const RingRequest& request) {
  if (request.entry.opcode == IORING_OP_POLL_ADD)
    return (request.entry.poll32_events & kAllEvents) | kFailureEvents | EPOLLRDHUP;
  return kFailureEvents | (is_ring_write(request) ? kOutputEvents : kInputEvents);
}

// Whether the result of `request` cancels its successor.
bool is_failure(const RingRequest& request, int64_t result) {
  const io_uring_sqe& entry = request.entry;
  if (entry.opcode == IORING_OP_TIMEOUT && result == -ETIME)
    return (entry.timeout_flags & IORING_TIMEOUT_ETIME_SUCCESS) == 0;
  const bool may_be_short = is_socket_request(request) && (entry.msg_flags & MSG_WAITALL) == 0;
  return result < 0 || request.is_short ||
         (request.transfer.get_remaining_size() != 0 && !may_be_short);
}

// Returns the result of a poll or a transfer, or kInProgress if it must wait for its file.
int64_t attempt_operation(RingRequest& request) {
  OpenFile& file = *request.file;
  file.advance_timers();
  if (request.entry.opcode == IORING_OP_POLL_ADD) {
    const uint32_t events = file.get_events() & get_awaited_events(request);
    if (events == 0) return kInProgress;
    file.acquire_events(events);
    return events;
  }
  Transfer& transfer = request.transfer;
  const int flags = transfer.flags;
  const uint64_t previous_size = transfer.get_completed_size();
  transfer.flags |= MSG_DONTWAIT;
  const int64_t result = run_transfer(request.entry.fd, file, transfer, is_ring_write(request));
  transfer.flags = flags;
  const bool is_partial = (flags & (MSG_WAITALL | MSG_PEEK)) == MSG_WAITALL &&
                          transfer.get_completed_size() != previous_size &&
                          transfer.get_remaining_size() != 0 &&
                          static_cast<Socket&>(file).type == SOCK_STREAM;
  return (result == -EAGAIN || is_partial) && (flags & MSG_DONTWAIT) == 0 ? kInProgress : result;
}

// Returns 0 or an error.
int assign_file(RingRequest& request) {
  const IoRing& ring = *request.ring;
  const int descriptor = request.entry.fd;
  if ((request.entry.flags & IOSQE_FIXED_FILE) == 0) {
    check_descriptor_use(descriptor);
    request.file = find_file(descriptor);
  } else if (static_cast<uint32_t>(descriptor) < ring.registered_files.size()) {
    request.file = ring.registered_files[descriptor];
  }
  if (request.file == nullptr) return -EBADF;
  ++request.file->reference_count;
  return 0;
}

bool is_in_registered_buffer(const RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  if (entry.buf_index >= request.ring->registered_buffers.size()) return false;
  const iovec& buffer = request.ring->registered_buffers[entry.buf_index];
  const uint64_t offset = entry.addr - to_address(buffer.iov_base);
  return offset <= buffer.iov_len && entry.len <= buffer.iov_len - offset;
}

// Returns 0 or an error.
int check_transfer(RingRequest& request) {
  const io_uring_sqe& entry = request.entry;
  const OpenFile& file = *request.file;
  if (is_socket_request(request)) return file.kind == FileKind::kSocket ? 0 : -ENOTSOCK;
  if ((entry.opcode == IORING_OP_READ_FIXED || entry.opcode == IORING_OP_WRITE_FIXED) &&
      !is_in_registered_buffer(request)) {
    return -EFAULT;
  }
  if (const int error = check_direction(&file, -1, is_ring_write(request))) return error;
  if (!request.transfer.apply_flags(entry.rw_flags)) return -EOPNOTSUPP;
  const auto offset = static_cast<int64_t>(entry.off);
  if (offset < -1) return -EINVAL;
  if (offset > 0 && file.kind == FileKind::kSocket) return -ESPIPE;
  if (file.is_seekable()) request.transfer.offset = offset;
  return 0;
}

void set_deadline(RingRequest& timeout, const RingRequest& source) {
  timeout.deadline_ns = (source.entry.timeout_flags & IORING_TIMEOUT_ABS) != 0
                            ? source.duration_ns
                            : compute_deadline_ns(source.duration_ns);
}

// Advances the requests of a ring in the current thread. The requests that become ready are its
// own, so a call has issued all that it submitted when it returns.
// For the requests from `first` on, which will have no completion.
void release_chain(RingRequest& first) {
  for (RingRequest* request = &first; request != nullptr; request = request->successor) {
    request->release_pointers();
  }
}

class RingExecutor {
 public:
  explicit RingExecutor(IoRing& ring) : ring_(ring) {}

  void issue_ready_requests() {
    while (true) {
      start_deferred_chain();
      RingRequest* request = ready_.pop_node();
      if (request == nullptr) break;
      issue_request(*request);
      while (RingRequest* timeout = find_counted_timeout()) finish_request(*timeout, 0);
    }
  }

  // Finishes one pending request, or returns false without a step. `now_ns` may be out of date.
  bool retry_pending_request(uint64_t now_ns) {
    RingRequest* expired = nullptr;
    for (RingRequest* request = ring_.issued_requests; request != nullptr;
         request = request->next_issued) {
      if (request->state != RequestState::kPending) continue;
      if (request->deadline_ns <= (expired != nullptr ? expired->deadline_ns - 1 : now_ns))
        expired = request;
      if (request->file != nullptr && retry_operation(*request)) return true;
    }
    if (expired == nullptr) return false;
    RingRequest* timed_request = expired->timed_request;
    if (timed_request != nullptr) timed_request->timeout = nullptr;
    const bool is_late = timed_request != nullptr && timed_request->state != RequestState::kPending;
    if (timed_request != nullptr && !is_late) cancel_request(*timed_request);
    finish_and_continue(*expired, is_late ? -EALREADY : -ETIME);
    return true;
  }

  void finish_and_continue(RingRequest& request, int64_t result) {
    finish_request(request, result);
    while (RingRequest* timeout = find_counted_timeout()) finish_request(*timeout, 0);
    issue_ready_requests();
  }

  // Takes `request` out of the ring's lists, and closes its file.
  void retire_request(RingRequest& request) {
    remove_node(ring_.issued_requests, &request, &RingRequest::next_issued);
    if (std::exchange(request.state, RequestState::kFinished) == RequestState::kPending)
      wake_poll_job();
    if (request.file != nullptr) request.file->drop_reference();
  }

 private:
  static void run_file_job(IoJob& job) {
    auto& request = static_cast<RingRequest&>(job);
    int64_t result = -EINVAL;
    if (request.entry.opcode != IORING_OP_FSYNC) {
      const uint64_t requested_size = request.transfer.get_remaining_size();
      result =
          run_transfer(request.entry.fd, *request.file, request.transfer, is_ring_write(request));
      request.is_short = request.transfer.get_completed_size() != requested_size;
    } else if (request.file->can_synchronize()) {
      result = synchronize_inode(*request.file->inode, FileContent::kAllOffsets);
    }
    RingExecutor(*request.ring).finish_and_continue(request, result);
  }

  static void run_poll_job(IoJob& base) {
    auto& job = static_cast<RingPollJob&>(base);
    job.thread = current_thread_id;
    RingExecutor executor(*job.ring);
    for (uint64_t now_ns = 0;;) {
      while (executor.retry_pending_request(now_ns)) {
      }
      const std::optional<uint64_t> deadline_ns = executor.watch_pending_requests();
      if (!deadline_ns) break;
      if (wait_for_wakeup(*deadline_ns) == -ETIMEDOUT) now_ns = *deadline_ns;
    }
    job.thread = 0;
    job.is_started = false;
  }

  // Adds the thread to the waiters of the pending requests' files. It stays there, which can only
  // cause a needless retry. Returns the earliest deadline, or nothing if no request is pending.
  std::optional<uint64_t> watch_pending_requests() const {
    std::optional<uint64_t> deadline_ns;
    for (const RingRequest* request = ring_.issued_requests; request != nullptr;
         request = request->next_issued) {
      if (request->state != RequestState::kPending) continue;
      OpenFile* file = request->file;
      deadline_ns = std::min(deadline_ns.value_or(kNeverNs),
                             file != nullptr ? file->advance_timers() : request->deadline_ns);
      if (file == nullptr) continue;
      const uint32_t events = get_awaited_events(*request);
      const bool is_output = (events & kOutputEvents) != 0;
      file->waiters[is_output].insert(current_thread_id);
      if ((events & kInputEvents) != 0) file->waiters[0].insert(current_thread_id);
    }
    return deadline_ns;
  }

  void wake_poll_job() const {
    if (ring_.poll_job.thread != 0) wake_thread(ring_.poll_job.thread);
  }

  // It may make a step.
  void start_poll_job() {
    RingPollJob& job = ring_.poll_job;
    if (std::exchange(job.is_started, true)) return wake_poll_job();
    job.run_job = run_poll_job;
    job.may_block = true;
    start_io_job(job);
  }

  // A chain with IOSQE_IO_DRAIN overlaps with no other.
  void start_deferred_chain() {
    RingRequest* chain = ring_.deferred_chains.get_first();
    if (chain == nullptr || ring_.reference_count == 0) return;
    const bool has_drain = (chain->entry.flags & IOSQE_IO_DRAIN) != 0;
    if (ring_.active_chain_count != 0 && (has_drain || ring_.is_draining)) return;
    ring_.is_draining = has_drain;
    ++ring_.active_chain_count;
    ready_.push_node(*ring_.deferred_chains.pop_node());
  }

  void add_issued_request(RingRequest& request, RequestState state) {
    request.state = state;
    RingRequest** link = &ring_.issued_requests;
    while (*link != nullptr) link = &(*link)->next_issued;
    *link = &request;
  }

  void issue_request(RingRequest& request) {
    request.issue_clock.acquire();
    const int64_t result = request.error != 0 ? request.error : start_operation(request);
    if (result != kInProgress) return finish_request(request, result);
    request.issue_clock.release();
    const bool is_job = request.run_job != nullptr;
    add_issued_request(request, is_job ? RequestState::kRunning : RequestState::kPending);
    RingRequest* timeout = request.timeout;
    if (timeout != nullptr) {
      set_deadline(*timeout, *timeout);
      add_issued_request(*timeout, RequestState::kPending);
    }
    if (is_job) start_io_job(request);
    if (!is_job || timeout != nullptr) start_poll_job();
  }

  // Returns the result, or kInProgress.
  int64_t start_operation(RingRequest& request) {
    const io_uring_sqe& entry = request.entry;
    switch (entry.opcode) {
      case IORING_OP_NOP:
        return 0;
      case IORING_OP_TIMEOUT:
        if (entry.off != 0) request.target_event_count = ring_.event_count + entry.off;
        set_deadline(request, request);
        return kInProgress;
      case IORING_OP_TIMEOUT_REMOVE:
      case IORING_OP_POLL_REMOVE:
      case IORING_OP_ASYNC_CANCEL:
        return cancel_matching_requests(request);
      default:
        break;
    }
    if (const int error = assign_file(request)) return error;
    if (entry.opcode == IORING_OP_POLL_ADD) return attempt_operation(request);
    if (entry.opcode != IORING_OP_FSYNC) {
      if (const int error = check_transfer(request)) return error;
      if (request.file->kind != FileKind::kFile) return attempt_operation(request);
    }
    request.run_job = run_file_job;
    return kInProgress;
  }

  // Returns whether `request` has advanced.
  bool retry_operation(RingRequest& request) {
    request.file->advance_timers();
    if ((request.file->get_events() & get_awaited_events(request)) == 0) return false;
    request.state = RequestState::kRunning;
    request.issue_clock.acquire();
    const uint64_t previous_size = request.transfer.get_completed_size();
    const int64_t result = attempt_operation(request);
    if (result != kInProgress) {
      finish_and_continue(request, result);
      return true;
    }
    request.issue_clock.release();
    request.state = RequestState::kPending;
    if (request.transfer.get_completed_size() == previous_size) return false;
    start_poll_job();
    return true;
  }

  static bool is_cancellation_target(const RingRequest& request, const RingRequest& cancellation) {
    const io_uring_sqe& entry = cancellation.entry;
    const uint8_t opcode = request.entry.opcode;
    if (opcode == IORING_OP_LINK_TIMEOUT) return false;
    if (entry.opcode == IORING_OP_ASYNC_CANCEL) {
      if (cancellation.file != nullptr) return request.file == cancellation.file;
      if ((entry.cancel_flags & IORING_ASYNC_CANCEL_ANY) != 0) return true;
    } else if (opcode !=
               (entry.opcode == IORING_OP_POLL_REMOVE ? IORING_OP_POLL_ADD : IORING_OP_TIMEOUT)) {
      return false;
    }
    return request.entry.user_data == entry.addr;
  }

  int64_t cancel_matching_requests(RingRequest& cancellation) {
    const io_uring_sqe& entry = cancellation.entry;
    const uint32_t flags = entry.opcode == IORING_OP_ASYNC_CANCEL ? entry.cancel_flags : 0;
    if ((flags & IORING_ASYNC_CANCEL_FD) != 0) {
      if (const int error = assign_file(cancellation)) return error;
    }
    const bool cancels_all = (flags & (IORING_ASYNC_CANCEL_ALL | IORING_ASYNC_CANCEL_ANY)) != 0;
    int64_t count = 0;
    for (RingRequest* request = ring_.issued_requests; request != nullptr;
         request = request->next_issued) {
      if (!is_cancellation_target(*request, cancellation)) continue;
      ++count;
      const bool is_pending = request->state == RequestState::kPending;
      if (entry.opcode == IORING_OP_TIMEOUT_REMOVE && entry.timeout_flags != 0 && is_pending) {
        set_deadline(*request, cancellation);
        request->target_event_count = UINT64_MAX;
        wake_poll_job();
      } else if (is_pending) {
        cancel_request(*request);
      }
      if (!cancels_all) return is_pending ? 0 : -EALREADY;
    }
    return cancels_all ? count : -ENOENT;
  }

  // It makes no step. `request` stays listed until its turn among the ready ones.
  void cancel_request(RingRequest& request) {
    request.state = RequestState::kRunning;
    request.error = -ECANCELED;
    ready_.push_node(request);
    wake_poll_job();
  }

  RingRequest* find_counted_timeout() const {
    RingRequest* request = ring_.issued_requests;
    while (request != nullptr && (request->state != RequestState::kPending ||
                                  request->target_event_count > ring_.event_count)) {
      request = request->next_issued;
    }
    return request;
  }

  void finish_request(RingRequest& request, int64_t result) {
    const uint8_t flags = request.entry.flags;
    const bool has_failed = is_failure(request, result);
    // A hard link survives the failure of an operation, but not that of a submission.
    const bool was_issued = request.error == 0 || request.state != RequestState::kWaiting;
    const bool cancels_successor = has_failed && ((flags & IOSQE_IO_HARDLINK) == 0 || !was_issued);
    const bool skips_success = (flags & IOSQE_CQE_SKIP_SUCCESS) != 0;
    RingRequest* timeout = request.timeout;
    if (timeout != nullptr) retire_request(*timeout);
    retire_request(request);
    if (ring_.reference_count == 0) return release_chain(request);  // The ring is closed.

    const bool is_timeout = request.entry.opcode == IORING_OP_TIMEOUT;
    if (!request.is_completion_skipped && (has_failed || !skips_success)) {
      ring_.post_completion(request.entry.user_data, static_cast<int32_t>(result));
      ++(is_timeout && result != -ECANCELED ? ring_.timeout_count : ring_.event_count);
    }
    if (timeout != nullptr) ring_.post_completion(timeout->entry.user_data, -ECANCELED);
    request.release_pointers();
    if (RingRequest* successor = request.successor) {
      if (cancels_successor && successor->error == 0) successor->error = -ECANCELED;
      successor->is_completion_skipped =
          cancels_successor && (skips_success || request.is_completion_skipped);
      ready_.push_node(*successor);
    } else if (request.timed_request == nullptr) {
      --ring_.active_chain_count;
    }
  }

  IoRing& ring_;
  LinkedQueue<RingRequest> ready_;
};

}  // namespace

void submit_chains(IoRing& ring, LinkedQueue<RingRequest>& chains) {
  RingExecutor executor(ring);
  while (RingRequest* chain = chains.pop_node()) {
    ring.deferred_chains.push_node(*chain);
    executor.issue_ready_requests();
  }
}

void retry_pending_requests(IoRing& ring) {
  if (ring.issued_requests == nullptr) return;
  RingExecutor executor(ring);
  for (const uint64_t now_ns = read_virtual_time_ns(); executor.retry_pending_request(now_ns);) {
  }
}

void discard_pending_requests(IoRing& ring) {
  for (RingRequest* request = ring.issued_requests; request != nullptr;
       request = request->next_issued) {
    if (request->state != RequestState::kPending) continue;
    RingExecutor(ring).retire_request(*request);
    release_chain(*request);
  }
}

}  // namespace heddle::runtime
