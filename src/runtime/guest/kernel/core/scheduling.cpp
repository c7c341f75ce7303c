#include "runtime/guest/kernel/core/scheduling.h"

#include <algorithm>
#include <utility>

#include "runtime/abi/kernel_command.h"
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/core/kernel_thread.h"
#include "runtime/guest/kernel/signals.h"
#include "runtime/guest/state.h"
#include "runtime/guest/sync/cancellation.h"

namespace heddle::runtime {
namespace {

uint64_t send_command(KernelCommand command, const void* object, uint64_t operand) {
  return send_kernel_request(object, static_cast<Word>(command), operand);
}

}  // namespace

Word send_kernel_request(const void* object, Word value, Word operand) {
  return heddle_call_host(
      {.operation = OperationKind::kFileOperation, .wait_mode = WaitMode::kTry, .is_silent = true},
      to_address(object), value, operand);
}

bool ChangingThreads::add_current_thread() {
  if (is_only_thread()) return false;
  const uint16_t own_code = current_thread_id + 1;
  code_ = code_ == 0 || code_ == own_code ? own_code : UINT16_MAX;
  return true;
}

bool ChangingThreads::has_other_thread() const {
  return code_ != 0 && code_ != current_thread_id + 1;
}

void OrderingClock::release() {
  if (releasers_.add_current_thread()) call_service(Service::kRelease, this);
}

void OrderingClock::acquire() const {
  if (releasers_.has_other_thread()) call_service(Service::kAcquire, this);
}

void begin_step(const void* object) {
  // With kNoWait, a loop that polls a descriptor counts as polling for fair scheduling.
  call_operation(OperationKind::kFileOperation, object, 0, 0, kNoWait);
  get_kernel_thread().has_made_step = true;
}

int wait_for_wakeup(uint64_t deadline_ns) {
  if (has_deliverable_signal()) return -EINTR;
  KernelThread& thread = get_kernel_thread();
  thread.is_waiting = true;
  const int error = call_cancellable_operation(
      OperationKind::kFileOperation, &thread, 0, to_address(thread.message.characters.data()),
      deadline_ns >= kNeverNs ? Wait{} : Wait{WaitMode::kTimed, deadline_ns});
  thread.is_waiting = false;
  thread.has_made_step = true;
  return -error;
}

int wait_in_queue(ThreadSet& waiters, uint64_t deadline_ns) {
  waiters.insert(current_thread_id);
  const int result = wait_for_wakeup(deadline_ns);
  waiters.erase(current_thread_id);
  return result;
}

void wake_thread(ThreadId thread) {
  KernelThread& waiter = get_kernel_thread(thread);
  if (!waiter.is_waiting) return;
  waiter.is_waiting = false;
  send_command(KernelCommand::kWake, &waiter, thread);
}

void wake_threads(const ThreadSet& threads) {
  for (ThreadId thread : threads) wake_thread(thread);
}

extern "C" const char heddle_signal_entry[];

void interrupt_thread(ThreadId thread) {
  KernelThread& target = get_kernel_thread(thread);
  if (target.is_interrupted) return;
  const auto interruption =
      static_cast<Interruption>(call_service(Service::kInterruptThread, &target.interrupted_request,
                                             thread, to_address(heddle_signal_entry)));
  target.is_interrupted = interruption != Interruption::kNone;
  target.is_before_call = interruption == Interruption::kBeforeCall;
}

// Runs the handlers, then completes the interrupted request and returns its reply.
extern "C" Word heddle_handle_interruption() {
  KernelThread& thread = get_kernel_thread();
  auto request = std::bit_cast<Request>(thread.interrupted_request);
  thread.is_interrupted = false;
  thread.has_made_step = true;  // A kill during the handlers must not start the pending write.
  RequestHeader& header = request.header;
  if (std::exchange(thread.is_before_call, false)) {
    deliver_signals(0);
    return heddle_call_host(header, request.object, request.value, request.operand);
  }
  const bool is_sleep = header.operation == OperationKind::kSleep;
  const bool is_timed = header.wait_mode == WaitMode::kTimed;
  const bool is_restarted = deliver_signals(is_sleep || is_timed ? -EINTR : -kRestartError);
  if (is_sleep) {
    const uint64_t deadline_ns = is_timed ? request.operand : kNeverNs;
    // After a fork in a handler, the child is another thread.
    const uint64_t remaining_ns = get_kernel_thread().remaining_sleep_ns =
        deadline_ns - std::min(deadline_ns, read_virtual_time_ns());
    if (!is_restarted) return remaining_ns != 0 ? EINTR : 0;
    request.value = 0;
  }
  const bool fails_if_blocked = !is_restarted && header.wait_mode != WaitMode::kTry &&
                                (header.operation == OperationKind::kSemaphoreWait ||
                                 header.operation == OperationKind::kFutexResume);
  if (!fails_if_blocked)
    return heddle_call_host(header, request.object, request.value, request.operand);
  header.wait_mode = WaitMode::kTimed;
  const Word reply = heddle_call_host(header, request.object, request.value, 0);
  return reply == ETIMEDOUT ? EINTR : reply;
}

ThreadId find_unfinished_thread(ThreadId minimum) {
  return send_command(KernelCommand::kFindThread, nullptr, minimum);
}

ThreadId count_threads() { return send_command(KernelCommand::kCountThreads, nullptr, 0); }

uint64_t read_virtual_time_ns() { return to_virtual_time(CLOCK_MONOTONIC, get_time_after({})); }

bool offer_delay(uint64_t deadline_ns) {
  return deadline_ns != kNeverNs && call_service(Service::kOfferDelay, nullptr, deadline_ns) != 0;
}

uint64_t compute_deadline_ns(uint64_t duration_ns) {
  return duration_ns >= kNeverNs ? kNeverNs
                                 : std::min(read_virtual_time_ns() + duration_ns, kNeverNs);
}

timespec read_file_time() {
  return to_real_time(send_command(KernelCommand::kReadTime, nullptr, 0));
}

timespec to_real_time(uint64_t virtual_time_ns) {
  // The clock's value at virtual time 0 follows from the virtual time of any later value.
  constexpr timespec kLaterTime{INT32_MAX, 0};
  const uint64_t start_ns =
      to_nanoseconds(kLaterTime) - to_virtual_time(CLOCK_REALTIME, kLaterTime);
  return to_timespec(start_ns + virtual_time_ns);
}

}  // namespace heddle::runtime
