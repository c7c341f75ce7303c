// io_uring, with the interface of Linux 6.1.
//
// A request on a regular file is an IoJob of its own. One that waits for a descriptor or a time is
// pending, and one job per ring retries all of those. Any other completes inside io_uring_enter.
//
// The tails of both queues are atomic objects, so the program orders its accesses through them as
// on Linux. Each access to one is a step, at which other threads may change the ring. The other
// shared fields and the completion entries are not checked for races.
#pragma once

#include <linux/io_uring.h>

#include <span>

#include "runtime/guest/kernel/core/held_pointers.h"
#include "runtime/guest/kernel/core/io_workers.h"
#include "runtime/guest/kernel/core/linked_queue.h"
#include "runtime/guest/kernel/descriptors/open_file.h"

namespace heddle::runtime {

struct IoRing;

// The start of the memory at IORING_OFF_SQ_RING and IORING_OFF_CQ_RING. The completion entries
// follow, and then the indexes of the submitted entries.
struct alignas(64) SharedRingFields {
  struct Queue {
    uint32_t head;
    uint32_t tail;
    uint32_t mask;
    uint32_t entry_count;
    uint32_t flags;
    uint32_t dropped_count;
  };

  Queue submissions;
  Queue completions;
  IoRing* ring;
};

struct RingRequest : IoJob {
  enum class State : uint8_t {
    kWaiting,  // For its predecessor, or to be issued.
    kPending,  // In IoRing::issued_requests, and cancellable.
    kRunning,  // In that list, and not cancellable.
    kFinished,
  };

  // Of it and of its timeout.
  void release_pointers() {
    std::ranges::for_each(held_pointers, &HeldPointer::release);
    if (timeout != nullptr) timeout->release_pointers();
  }

  IoRing* ring = nullptr;
  io_uring_sqe entry{};
  std::array<HeldPointer, 2>
      held_pointers{};  // Its user_data and its buffer, until it is finished.
  State state = State::kWaiting;
  int error = 0;  // If not 0, the request fails with it instead of being issued.
  bool is_completion_skipped = false;  // Even after a failure.
  bool is_short = false;  // A file transfer moved fewer bytes than requested, as after a fault.
  OpenFile* file = nullptr;
  Transfer transfer;
  uint64_t duration_ns = kNeverNs;  // Of a timeout, or its deadline with IORING_TIMEOUT_ABS.
  uint64_t deadline_ns = kNeverNs;
  uint64_t target_event_count = UINT64_MAX;  // A timeout ends at this IoRing::event_count.
  OrderingClock issue_clock;
  RingRequest* successor = nullptr;      // In its chain of links.
  RingRequest* timeout = nullptr;        // Its IORING_OP_LINK_TIMEOUT.
  RingRequest* timed_request = nullptr;  // The inverse of `timeout`.
  RingRequest* next = nullptr;           // In a LinkedQueue.
  RingRequest* next_issued = nullptr;
};

struct OverflowedCompletion {
  uint64_t user_data;
  int32_t result;
  OverflowedCompletion* next;
  HeldPointer held_data{};
};

struct RingPollJob : IoJob {
  IoRing* ring = nullptr;
  bool is_started = false;
  ThreadId thread = 0;  // 0 unless it is running.
};

struct IoRing final : OpenFile {
  IoRing(uint32_t setup_flags, uint32_t submission_count, uint32_t completion_count);

  uint32_t get_events() override;
  void acquire_events(uint32_t /*events*/) override { completion_clock.acquire(); }
  void finish_close() override;

  uint32_t count_completions() const { return shared->completions.tail - shared->completions.head; }

  // These two make a step for each entry that they add to the completion queue.
  void post_completion(uint64_t user_data, int32_t result);
  void flush_overflow();

  const uint32_t setup_flags;
  const ThreadId creator = current_thread_id;
  SharedRingFields* shared;
  std::span<io_uring_cqe> completion_entries;
  std::span<uint32_t> submission_indexes;
  std::span<io_uring_sqe> submission_entries;
  uint32_t mapping_count = 0;
  IoRing* next_ring = nullptr;

  uint32_t reserved_tail = 0;  // Includes the completions whose step is still to come.
  LinkedQueue<OverflowedCompletion> overflow;
  OrderingClock completion_clock;
  uint64_t event_count = 0;    // The completions of requests other than IORING_OP_TIMEOUT.
  uint64_t timeout_count = 0;  // The completions of those.

  RingRequest* issued_requests = nullptr;  // The oldest is first.
  LinkedQueue<RingRequest> deferred_chains;
  uint64_t active_chain_count = 0;
  bool is_draining = false;  // The active chain has IOSQE_IO_DRAIN.
  RingPollJob poll_job;

  OpenFile* event_counter = nullptr;
  std::span<OpenFile*> registered_files;
  std::span<iovec> registered_buffers;

 private:
  bool try_post_completion(uint64_t user_data, int32_t result);
};

// Returns null, and sets `error`, unless `descriptor` is a ring.
IoRing* find_ring(int descriptor, int& error);

// ring_preparation.cpp
bool is_modelled_opcode(uint32_t opcode);
// Validates `request.entry`, and copies what it points to. Returns 0 or an error.
int prepare_ring_request(RingRequest& request);

// ring_execution.cpp. These may make steps.
// Issues the chains, each given by its first request, in order.
void submit_chains(IoRing& ring, LinkedQueue<RingRequest>& chains);
void retry_pending_requests(IoRing& ring);
// It makes no step.
void discard_pending_requests(IoRing& ring);

// ring_registration.cpp
int64_t register_ring_resource(int descriptor, uint32_t opcode, void* argument, uint32_t count);
void release_ring_resources(IoRing& ring);

}  // namespace heddle::runtime
