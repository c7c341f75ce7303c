// While ControlBlock::atomic_batch is active, heddle_leave_guest passes each request to this file,
// which executes the atomic operations on words and drops the requests that only order accesses.

#include <bit>
#include <utility>

#include "runtime/abi/atomic_update.h"
#include "runtime/guest/host_calls.h"

namespace heddle::runtime {
namespace {

template <typename Type>
Word apply_operation(OperationKind kind, uint64_t address, Word value, Word operand,
                     bool& is_changed) {
  void* object = to_pointer(address);
  Type old_value;
  __builtin_memcpy(&old_value, object, sizeof old_value);
  const bool is_write =
      kind != OperationKind::kAtomicLoad &&
      (kind != OperationKind::kAtomicCompareExchange || old_value == static_cast<Type>(operand));
  const auto new_value = static_cast<Type>(compute_new_value(kind, old_value, value));
  is_changed = is_write && new_value != old_value;
  if (is_changed) __builtin_memcpy(object, &new_value, sizeof new_value);
  return kind == OperationKind::kAtomicStore && operand != kReturnsReplacedValue ? 0 : old_value;
}

Word apply_request(RequestHeader header, uint64_t object, Word value, Word operand,
                   bool& is_changed) {
  if (is_plain_access(header)) {
    is_changed = is_plain_store(header);
    return 0;
  }
  constexpr std::array kFunctions{apply_operation<uint8_t>, apply_operation<uint16_t>,
                                  apply_operation<uint32_t>, apply_operation<uint64_t>,
                                  apply_operation<Word>};
  return kFunctions[std::countr_zero(header.size)](header.operation, object, value, operand,
                                                   is_changed);
}

}  // namespace

extern "C" Word heddle_run_batched_request(RequestHeader header, uint64_t object, Word value,
                                           Word operand) {
  switch (header.service) {
    case Service::kFence:
    case Service::kHasFailedSpuriously:
    case Service::kIgnoreAccesses:
      return 0;
    case Service::kAcquire:
    case Service::kRelease:
      return value;
    default:
      break;
  }
  if (header.service != Service::kNone || !is_atomic_operation(header.operation) ||
      (header.atomic_flags & kLargeObjectFlag) != 0) {
    return heddle_call_host_unbatched(header, object, value, operand);
  }
  AtomicBatch& batch = get_control_block().atomic_batch;
  // A yield would often hand the CPU to a thread that needs this one's lock.
  if (!batch.has_capacity(1) && batch.has_change && batch.poll_count < kMaxBatchedPollCount) {
    const Word reply = heddle_call_host_unbatched(header, object, value, operand);
    record_hidden_change();
    return reply;
  }
  if (!batch.has_capacity(1)) heddle_call_host_unbatched({OperationKind::kYield}, 0, 0, 0);
  bool is_changed = false;
  const Word reply = apply_request(header, object, value, operand, is_changed);
  ++batch.operation_count;
  batch.poll_count = is_changed ? 0 : batch.poll_count + 1;
  // That enables the threads that spin at a yield.
  if (is_changed && !std::exchange(batch.has_change, true)) record_hidden_change();
  return reply;
}

}  // namespace heddle::runtime
