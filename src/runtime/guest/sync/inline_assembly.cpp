// Models one instruction of inline assembly, just before it runs. A plain access is checked for
// races. An atomic one is a step, after which the instruction runs on the value that the step read,
// and so produces its own results and flags.

#include <cstring>

#include "runtime/abi/atomic_update.h"
#include "runtime/abi/x87_state.h"
#include "runtime/guest/host_calls.h"
#include "runtime_api/instruction_access.h"
#include "runtime_api/markers.h"

namespace heddle::runtime {

using instrumentation::AccessForm;
using instrumentation::InstructionAccess;

// The frame of abi/instruction_hook.S.
struct HookFrame {
  std::array<uint64_t, 16> registers;
  int64_t direction;  // Of string instructions: 1 or -1.
  const uint8_t* return_address;
};

extern "C" {
// A helper; see native/instruction_cache.cpp. Returns whether two atomic operations fit into the
// current AtomicBatch.
bool heddle_describe_instruction(const void* instruction, InstructionAccess* access);
void __tsan_atomic_thread_fence(int order);
void __tsan_read_range(void* address, size_t size);
void __tsan_write_range(void* address, size_t size);
}

namespace {

class HookedInstruction {
 public:
  explicit HookedInstruction(const HookFrame& frame)
      : frame_(frame), code_(frame.return_address + HEDDLE_HOOK_KIND_OFFSET + 1) {
    is_batched_ = heddle_describe_instruction(code_, &access_);
  }

  void model_access() const {
    if ((code_[-1] & instrumentation::kFence) != 0) {
      const int order = is_partial_fence() ? __ATOMIC_ACQ_REL : __ATOMIC_SEQ_CST;
      return call_preserving_x87_state([order] { __tsan_atomic_thread_fence(order); });
    }
    switch (access_.form) {
      case AccessForm::kNone:
      case AccessForm::kUnsupported:  // Submission has refused it, or the user has accepted it.
        return;
      case AccessForm::kLoad:
        if (is_atomic_move()) return run_step_preserving_x87_stack();
        [[fallthrough]];
      case AccessForm::kRead:
        return __tsan_read_range(get_object(), access_.size);
      case AccessForm::kStore:
      case AccessForm::kUnlockedUpdate:
        if (is_atomic_move()) return run_step_preserving_x87_stack();
        [[fallthrough]];
      case AccessForm::kWrite:
        return __tsan_write_range(get_object(), access_.size);
      case AccessForm::kLockedUpdate:
      case AccessForm::kLockedNegation:
        return run_step_preserving_x87_stack();
      case AccessForm::kStringCopy:
        check_string(instrumentation::kRsiNumber, heddle_check_read);
        [[fallthrough]];
      case AccessForm::kStringFill:
        return check_string(instrumentation::kRdiNumber, heddle_check_write);
    }
  }

 private:
  uint64_t read_register(uint8_t number) const {
    using namespace instrumentation;
    if (number == kNoRegisterNumber) return 0;
    if (number == kRipNumber) return to_address(code_) + access_.length;
    if (number >= kAhNumber) return read_register(number - kAhNumber) >> 8;
    return frame_.registers[number];
  }

  int get_bit_count() const { return 8 * access_.size; }

  static Word truncate_value(Word value, int bit_count) {
    return value & (~Word{0} >> (128 - bit_count));
  }

  Word read_register_pair(uint8_t high_number, uint8_t low_number) const {
    const int bit_count = get_bit_count() / 2;
    return Word{read_register(high_number)} << bit_count |
           truncate_value(read_register(low_number), bit_count);
  }

  void* get_object() const {
    uint64_t address = read_register(access_.base) + read_register(access_.index) * access_.scale +
                       access_.displacement;
    if (access_.is_thread_local) address += to_address(__builtin_thread_pointer());
    if (access_.is_bit_operation) {
      // A bit offset in a register is signed, and can select another word.
      const int unused_bit_count = 64 - get_bit_count();
      const auto bits = static_cast<int64_t>(read_register(access_.source) << unused_bit_count);
      address += (bits >> (unused_bit_count + 3)) & -int64_t{access_.size};
    }
    return to_pointer(address);
  }

  Word get_operand() const {
    if (access_.uses_register_pairs) {
      return read_register_pair(instrumentation::kRcxNumber, instrumentation::kRbxNumber);
    }
    const uint64_t operand = read_register(access_.source) + access_.immediate;
    if (!access_.is_bit_operation) return operand;
    const uint64_t bit = uint64_t{1} << operand % get_bit_count();
    return access_.update == OperationKind::kAtomicAnd ? ~bit : bit;
  }

  Word get_expected_value() const {
    if (access_.update != OperationKind::kAtomicCompareExchange) return 0;
    if (!access_.uses_register_pairs) return read_register(instrumentation::kRaxNumber);
    return read_register_pair(instrumentation::kRdxNumber, instrumentation::kRaxNumber);
  }

  // A load may still pass an earlier store across lfence and sfence.
  bool is_partial_fence() const {
    constexpr uint8_t kLfenceOperand = 0xe8;
    constexpr uint8_t kSfenceOperand = 0xf8;
    return code_[0] == 0x0f && (code_[2] == kLfenceOperand || code_[2] == kSfenceOperand);
  }

  bool is_atomic_move() const {
    return (code_[-1] & instrumentation::kSynchronizes) != 0 &&
           to_address(get_object()) % access_.size == 0;
  }

  void check_string(uint8_t pointer_number, void (*check_range)(const void*, size_t)) const {
    const uint64_t count = access_.is_repeated ? read_register(instrumentation::kRcxNumber) : 1;
    uint64_t address = read_register(pointer_number);
    if (frame_.direction < 0) address -= (count - 1) * access_.size;
    check_range(to_pointer(address), count * access_.size);
  }

  Word request_operation(OperationKind operation, uint8_t order, Word operand,
                         Word expected = 0) const {
    return heddle_call_host({.operation = operation,
                             .size = static_cast<uint8_t>(access_.size),
                             .order = order,
                             .failure_order = order,
                             .atomic_flags = kX86OrderFlag},
                            to_address(get_object()), truncate_value(operand, get_bit_count()),
                            truncate_value(expected, get_bit_count()));
  }

  // The instruction is a load and a store, which is right while one thread writes at a time. It
  // races with a store that falls between the two, and that it overwrites.
  void run_unlocked_update() const {
    const Word old_value = request_operation(OperationKind::kAtomicLoad, __ATOMIC_ACQUIRE, 0);
    const bool has_operation = is_atomic_operation(access_.update);
    const bool is_stored =
        has_operation && (access_.update != OperationKind::kAtomicCompareExchange ||
                          old_value == truncate_value(get_expected_value(), get_bit_count()));
    const Word new_value =
        is_stored ? compute_new_value(access_.update, old_value, get_operand()) : old_value;
    if (request_operation(OperationKind::kAtomicStore, __ATOMIC_RELEASE, new_value,
                          kReturnsReplacedValue) != old_value) {
      __tsan_write_range(get_object(), access_.size);
    }
    // As for a negation, the instruction alone changes the word.
    if (!has_operation) call_service(Service::kReportChange, get_object());
    copy_unchecked(get_object(), &old_value, access_.size);
  }

  // The memory orders are those that x86-64 guarantees.
  void run_step() const {
    if (access_.form == AccessForm::kLoad) {
      request_operation(OperationKind::kAtomicLoad, __ATOMIC_ACQUIRE, 0);
    } else if (access_.form == AccessForm::kStore) {
      request_operation(OperationKind::kAtomicStore, __ATOMIC_RELEASE, get_operand());
    } else if (access_.form == AccessForm::kUnlockedUpdate) {
      run_unlocked_update();
    } else if (access_.form == AccessForm::kLockedUpdate) {
      const Word old_value =
          request_operation(access_.update, __ATOMIC_SEQ_CST, get_operand(), get_expected_value());
      copy_unchecked(get_object(), &old_value, access_.size);
    } else if (request_operation(OperationKind::kAtomicOr, __ATOMIC_SEQ_CST, 0) != 0) {
      // No operation negates, so the instruction alone changes the word.
      call_service(Service::kReportChange, get_object());
    }
  }

  void run_step_preserving_x87_stack() const {
    const bool may_report_change =
        access_.form == AccessForm::kLockedNegation || !is_atomic_operation(access_.update);
    const bool is_move = access_.form == AccessForm::kLoad || access_.form == AccessForm::kStore;
    if (is_batched_ && (is_move || !may_report_change)) return run_step();
    call_preserving_x87_state([this] { run_step(); });
  }

  const HookFrame& frame_;
  const uint8_t* code_;
  InstructionAccess access_;
  bool is_batched_;
};

}  // namespace

extern "C" void heddle_on_hooked_instruction(const HookFrame* frame) {
  HookedInstruction(*frame).model_access();
}

}  // namespace heddle::runtime
