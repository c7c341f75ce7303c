// poll and select.

#include "runtime/guest/kernel/descriptors/polling.h"

#include <poll.h>
#include <sys/time.h>

#include <algorithm>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/machine_identity.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/sync/cancellation.h"

namespace heddle::runtime {
namespace {

// The events that make a descriptor a member of each of select's three sets.
constexpr std::array<uint32_t, 3> kSelectEvents{kInputEvents | kFailureEvents,
                                                kOutputEvents | EPOLLERR, EPOLLPRI};

struct PollRequest {
  int descriptor;
  uint16_t events;
  uint16_t result;
  OpenFile* file;  // While the call is blocked. As in Linux, that keeps the file open.
};

// The requests of one call, in memory that the race detector does not check.
class RequestList {
 public:
  explicit RequestList(uint64_t capacity) : byte_count_(capacity * sizeof(PollRequest)) {
    void* memory = get_kernel_thread().buffer.data();
    if (is_large()) memory = allocate_buffer(byte_count_, false);
    begin_ = end_ = static_cast<PollRequest*>(memory);
  }
  RequestList(const RequestList&) = delete;
  ~RequestList() {
    if (is_large()) free_buffer(reinterpret_cast<uint8_t*>(begin_), byte_count_);
  }

  void add_request(int descriptor, uint16_t events) { *end_++ = {descriptor, events, 0, nullptr}; }
  PollRequest* begin() const { return begin_; }
  PollRequest* end() const { return end_; }

 private:
  bool is_large() const { return byte_count_ > sizeof KernelThread::buffer; }

  const uint64_t byte_count_;
  PollRequest* begin_;
  PollRequest* end_;
};

bool is_real_descriptor(uint32_t descriptor) {
  return !has_modelled_files() && forward_call(SYS_fcntl, {descriptor, F_GETFD}) >= 0;
}

// Lowers `event_time_ns` to when a timer next changes the result.
void update_result(PollRequest& request, uint64_t& event_time_ns) {
  if (request.descriptor < 0) return;
  OpenFile* file = find_file(request.descriptor);
  if (file == nullptr) {
    request.result = is_real_descriptor(request.descriptor)
                         ? request.events & (kInputEvents | kOutputEvents)
                         : POLLNVAL;
    return;
  }
  event_time_ns = std::min(event_time_ns, file->advance_timers());
  request.result = file->get_events() & request.events;
  if (request.result != 0) file->acquire_events(request.result);
}

void set_waiting(const RequestList& requests, bool is_waiting) {
  for (PollRequest& request : requests) {
    if (is_waiting) request.file = find_file(request.descriptor);
    OpenFile* file = request.file;
    if (file == nullptr) continue;
    if (is_waiting) {
      ++file->reference_count;
      describe_descriptor(request.descriptor, *file);
      const bool is_output = (request.events & kOutputEvents) != 0;
      file->waiters[is_output].insert(current_thread_id);
      if ((request.events & kInputEvents) != 0) file->waiters[0].insert(current_thread_id);
    } else {
      for (ThreadSet& waiters : file->waiters) waiters.erase(current_thread_id);
      file->drop_reference();
    }
  }
}

// Returns the number of requests with a result, or an error.
int wait_for_results(const RequestList& requests, EventTimeout& timeout) {
  // Without descriptors the call is a sleep, and the wait is its only step.
  if (requests.begin() != requests.end() || timeout.has_expired()) begin_step(nullptr);
  if (get_guest_thread().cancellation.is_requested) pthread_testcancel();
  for (const PollRequest& request : requests) check_descriptor_use(request.descriptor);
  while (true) {
    int ready_count = 0;
    uint64_t event_time_ns = kNeverNs;
    for (PollRequest& request : requests) {
      update_result(request, event_time_ns);
      if (request.result != 0) ++ready_count;
    }
    if ((ready_count != 0 || timeout.has_expired()) && offer_delay(event_time_ns)) continue;
    if (ready_count != 0) return ready_count;
    if (timeout.has_expired()) return has_deliverable_signal() ? -EINTR : 0;
    begin_wait_description();
    set_waiting(requests, true);
    const int error = timeout.wait_for_event(event_time_ns);
    set_waiting(requests, false);
    if (error != 0) return error;
  }
}

int poll_descriptors(pollfd* entries, uint32_t count, EventTimeout timeout) {
  if (count > kMaxDescriptorCount) return -EINVAL;
  RequestList requests(count);
  for (uint32_t index = 0; index < count; ++index) {
    pollfd entry{};
    if (const int error = copy_from_user(&entry, entries + index, offsetof(pollfd, revents)))
      return error;
    requests.add_request(entry.fd, entry.events | kFailureEvents);
  }
  const int result = wait_for_results(requests, timeout);
  for (const PollRequest& request : requests) store_to_user(&entries++->revents, request.result);
  return result;
}

int poll_with_mask(pollfd* entries, uint32_t count, const timespec* duration,
                   const uint64_t* mask) {
  EventTimeout timeout;
  if (const int error = timeout.load_duration(duration)) return error;
  if (const int error = set_call_signal_mask(mask)) return error;
  return poll_descriptors(entries, count, timeout);
}

using DescriptorSets = std::array<uint64_t*, 3>;

int load_descriptor_sets(int count, const DescriptorSets& sets, RequestList& requests) {
  std::array<uint64_t, 3> words{};
  for (int descriptor = 0; descriptor < count; ++descriptor) {
    uint32_t events = 0;
    for (size_t index = 0; index < sets.size(); ++index) {
      if (descriptor % 64 == 0 && sets[index] != nullptr &&
          load_from_user(words[index], sets[index] + descriptor / 64) != 0) {
        return -EFAULT;
      }
      if ((words[index] >> descriptor % 64 & 1) != 0) events |= kSelectEvents[index];
    }
    if (events == 0) continue;
    if (find_file_or_path(descriptor) == nullptr && !is_real_descriptor(descriptor)) return -EBADF;
    requests.add_request(descriptor, events);
  }
  return 0;
}

int select_descriptors(int count, const DescriptorSets& sets, EventTimeout& timeout) {
  if (count < 0) return -EINVAL;
  count = std::min(count, kMaxDescriptorCount);
  RequestList requests(count);
  if (const int error = load_descriptor_sets(count, sets, requests)) return error;
  if (const int result = wait_for_results(requests, timeout); result < 0) return result;
  int member_count = 0;
  for (size_t index = 0; index < sets.size(); ++index) {
    if (sets[index] == nullptr) continue;
    for (int word = 0; word * 64 < count; ++word) store_to_user(sets[index] + word, 0);
    const uint32_t events = kSelectEvents[index];
    for (const PollRequest& request : requests) {
      if ((request.events & events) != events || (request.result & (events | POLLNVAL)) == 0)
        continue;
      sets[index][request.descriptor / 64] |= uint64_t{1} << request.descriptor % 64;
      ++member_count;
    }
  }
  return member_count;
}

// The last argument points to the address of the mask and its size.
int select_with_mask(int count, uint64_t* readers, uint64_t* writers, uint64_t* exceptions,
                     timespec* duration, const uint64_t* const* mask) {
  EventTimeout timeout;
  if (const int error = timeout.load_duration(duration)) return error;
  if (const int error = set_call_signal_mask(mask != nullptr ? *mask : nullptr)) return error;
  const bool is_duration_updated = duration != nullptr && !timeout.has_expired();
  const int result = select_descriptors(count, {readers, writers, exceptions}, timeout);
  if (is_duration_updated) store_to_user(duration, to_timespec(timeout.read_remaining_ns()));
  return result;
}

int select_with_microseconds(int count, uint64_t* readers, uint64_t* writers, uint64_t* exceptions,
                             timeval* timeout) {
  timeval value{};
  if (timeout != nullptr && load_from_user(value, timeout) != 0) return -EFAULT;
  timespec duration{value.tv_sec + value.tv_usec / 1'000'000, value.tv_usec % 1'000'000 * 1000};
  const int result = select_with_mask(count, readers, writers, exceptions,
                                      timeout != nullptr ? &duration : nullptr, nullptr);
  if (timeout != nullptr) store_to_user(timeout, {duration.tv_sec, duration.tv_nsec / 1000});
  return result;
}

constexpr ModelledCall kPollTable[] = {
    HEDDLE_CALL(poll, kThread,
                [](pollfd* entries, uint32_t count, int timeout_ms) {
                  return poll_descriptors(entries, count, EventTimeout(timeout_ms));
                }),
    HEDDLE_CALL(ppoll, kThread, poll_with_mask),
    HEDDLE_CALL(select, kThread, select_with_microseconds),
    HEDDLE_CALL(pselect6, kThread, select_with_mask),
};

}  // namespace

constinit const CallList kPollCalls = kPollTable;

int EventTimeout::load_duration(const timespec* timeout) {
  if (timeout == nullptr) return 0;
  timespec duration{};
  if (const int error = load_from_user(duration, timeout)) return error;
  if (!is_valid_duration(duration)) return -EINVAL;
  duration_ns_ = to_nanoseconds(duration);
  return 0;
}

uint64_t EventTimeout::read_remaining_ns() const {
  if (deadline_ns_ == 0 || has_expired()) return duration_ns_;
  return deadline_ns_ - std::min(deadline_ns_, read_virtual_time_ns());
}

int EventTimeout::wait_for_event(uint64_t event_time_ns) {
  if (deadline_ns_ == 0) deadline_ns_ = compute_deadline_ns(duration_ns_);
  const int error = wait_for_wakeup(std::min(deadline_ns_, event_time_ns));
  if (error != -ETIMEDOUT) return error;
  if (deadline_ns_ <= event_time_ns) duration_ns_ = 0;
  return 0;
}

}  // namespace heddle::runtime
