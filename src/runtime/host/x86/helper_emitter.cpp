#include "runtime/host/x86/helper_emitter.h"

#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/shadow_faults.h"
#include "runtime/host/shadow/byte_marks.h"
#include "runtime/host/x86/mark_emitter.h"

namespace heddle::runtime {

extern "C" {
uint64_t heddle_on_mark_ended_scope(uint64_t address, uint64_t size);
uint64_t heddle_on_unmark_frame_bytes(uint64_t address, uint64_t size);
uint64_t heddle_on_check_read(const void* address, uint64_t size);
uint64_t heddle_on_check_write(const void* address, uint64_t size);
uint64_t heddle_on_pop_temporary_block(uint64_t size_class);
int64_t heddle_on_memcmp(const void* left, const void* right, uint64_t size);
[[gnu::visibility("hidden")]] extern const char heddle_inline_memcmp_begin[],
    heddle_inline_memcmp_end[];
}

namespace {

bool keeps_vectors_clear(const Instruction& instruction, bool were_clear) {
  return instruction.flow == Flow::kHelper ||
         (were_clear && (instruction.flow != Flow::kNext || instruction.has_only_integer_state));
}

// Each of its functions emits the usual case of a helper, and jumps to the call in any other.
class HelperEmitter {
 public:
  HelperEmitter(CodeCache& cache, const KnownRegisters& known, StateSet dead_state)
      : cache_(cache), main_(cache.optimized.main), known_(known), dead_state_(dead_state) {
    Assembler& side = cache.optimized.side;
    side.emit_move_immediate(kRax, known.helper);
    CodeCache::emit_helper_call(side, cache.add_constant(to_address(heddle_run_helper)));
    return_jump_ = side.emit_jump(0);
  }

  void emit_scope_change(bool ends_scope) {
    emit_variable_tests();
    const Memory shadow{.base = kRdi, .is_shadow = true};
    main_.emit_load(kRcx, get_sized_marks(kCheckedAccess));
    if (!ends_scope) {
      // A checked access to the ended scope makes the page suspect.
      main_.emit_and(kRcx, shadow, sizeof(uint64_t));
      main_.emit_branch(kNotZero, fallback_);
      main_.emit_load(kRcx, get_sized_marks(kFreed));
    }
    main_.emit_and_not(kRcx, shadow);
    main_.emit_or(kRcx, get_sized_marks(ends_scope ? kFreed : kAllocated));
    main_.emit_store(shadow, kRcx);
    emit_return(0, 0);
  }

  // For `size` bytes of a heap, where no frame can have returned.
  void emit_check(uint8_t size, uint8_t mark) {
    constexpr int kShift = 40;
    constexpr int32_t kFirstPrefix = kHeaps.begin >> kShift;
    constexpr int32_t kEndPrefix = (kGuestMemory.end - kPageSize) >> kShift;
    static_assert(kThreadAreas.get_range().end >> kShift < kFirstPrefix);
    main_.emit_load_address(kRcx, {kRdi});
    main_.emit_shift_right(kRcx, kShift);
    main_.emit_operation(kSubtract, kRcx, kFirstPrefix);
    main_.emit_operation(kCompare, kRcx, kEndPrefix - kFirstPrefix);
    main_.emit_branch(kNotBelow, fallback_);
    const Memory budget = to_memory(get_control_block().access_budget);
    main_.emit_load(kRcx, budget);
    main_.emit_operation(kSubtract, kRcx, static_cast<int32_t>(get_access_count(size)));
    main_.emit_branch(kSign, fallback_);
    main_.emit_store(budget, kRcx);
    const MarkGroup group{.base = {.memory = {kRdi}}, .accesses = {{0, size, mark}}};
    emit_mark_groups(cache_, cache_.optimized, {&group, 1}, kAllFlags | to_state(kRcx));
    emit_return(0, 0);
  }

  // For a size class without a stacked block.
  void emit_temporary_pop() {
    main_.emit_load(kRcx, to_memory(get_control_block().stacked_block_classes));
    main_.emit_bit_test(kRcx, kRdi);
    main_.emit_branch(kBelow, fallback_);
    emit_return(0, 0);
  }

  void emit_memcmp() {
    constexpr uint32_t kUsedVectorCount = 4;
    std::array<uint64_t, 16> marks{};
    std::fill_n(&marks[0], 4, (kTouched | kCheckedRead) * kLowBitOfEachByte);
    std::fill_n(&marks[8], 4, kTouched * kLowBitOfEachByte);
    main_.emit_move_immediate(kR9, cache_.add_shared_constants(marks).displacement);
    const uint64_t begin = main_.get_address();
    main_.emit_copy(to_address(heddle_inline_memcmp_begin),
                    to_address(heddle_inline_memcmp_end) - to_address(heddle_inline_memcmp_begin));
    add_shadow_test({begin, main_.get_address()}, fallback_);
    main_.emit_branch(kBelow, fallback_);
    emit_return(to_state(kRax), kUsedVectorCount);
  }

 private:
  // Falls back unless the variable at rdi, with the size in rsi, is within one word of a stack
  // whose line has marks only in its shadow.
  void emit_variable_tests() {
    main_.emit_operation(kCompare, kRsi, sizeof(uint64_t) + 1);
    main_.emit_branch(kNotBelow, fallback_);
    emit_thread_area_test(main_, kRcx, {kRdi});
    main_.emit_branch(kNotZero, fallback_);
    main_.emit_load_address(kRcx, {kRdi});
    main_.emit_operation(kAnd, kRcx, kLineSize - 1);
    main_.emit_operation(kCompare, kRcx, kLineSize - sizeof(uint64_t) + 1);
    main_.emit_branch(kNotBelow, fallback_);
    main_.emit_load_address(kRcx, {kRdi});
    main_.emit_shift_right(kRcx, 6);
    main_.emit_operation(kCompare, Memory{kRcx}, kHasShadowMarks, 1);
    main_.emit_branch(kNotZero, fallback_);
    main_.emit_add(kRcx, cache_.add_constant(-kLineMarksDistance));
    main_.emit_operation(kCompare, Memory{kRcx}, 0, 1);
    main_.emit_branch(kNotZero, fallback_);
  }

  // Returns the word that has `marks` in its first rsi bytes.
  Memory get_sized_marks(uint8_t marks) {
    std::array<uint64_t, sizeof(uint64_t) + 1> words{};
    for (size_t size = 1; size < words.size(); ++size) words[size] = words[size - 1] << 8 | marks;
    return {kNoRegister, cache_.add_shared_constants(words).displacement, kRsi, sizeof(uint64_t)};
  }

  // Clears the registers other than `results`, as heddle_run_helper does.
  void emit_return(StateSet results, uint32_t used_vector_count) {
    for (const Register reg : {kRax, kRcx, kRdx, kRsi, kRdi, kR8, kR9, kR10, kR11}) {
      if (((dead_state_ | results) & to_state(reg)) == 0) main_.emit_clear(reg);
    }
    main_.emit_vector_clearing(known_.has_clear_vectors ? used_vector_count : 16);
    Assembler::patch_jump(return_jump_, main_.get_address());
  }

  CodeCache& cache_;
  Assembler& main_;
  const KnownRegisters& known_;
  const StateSet dead_state_;
  const uint64_t fallback_ = cache_.optimized.side.get_address();
  uint64_t return_jump_;  // Its end.
};

}  // namespace

std::vector<bool> find_clear_vectors(const Fragment& fragment) {
  std::vector<bool> are_clear(fragment.blocks.size(), true);
  are_clear[0] = false;
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (BlockIndex index = 0; index < are_clear.size(); ++index) {
      bool is_clear = are_clear[index];
      for (const GuestOperation& operation : fragment.blocks[index].operations) {
        is_clear = keeps_vectors_clear(operation.instruction, is_clear);
      }
      if (is_clear) continue;
      for (const BlockIndex successor : fragment.blocks[index].successors) {
        has_changed |= successor <= index && are_clear[successor];
        are_clear[successor] = false;
      }
    }
  }
  return are_clear;
}

void KnownRegisters::apply_instruction(const Instruction& instruction) {
  has_clear_vectors = keeps_vectors_clear(instruction, has_clear_vectors);
  if ((instruction.changes & to_state(kRax)) != 0) {
    const bool is_constant = instruction.value_operation == ValueOperation::kLoadAddress;
    helper = is_constant ? instruction.relative_address : 0;
  }
  if ((instruction.changes & to_state(kRsi)) != 0 || instruction.flow >= Flow::kStartLoop) {
    size = instruction.moves_immediate() ? std::optional(instruction.immediate) : std::nullopt;
  }
}

bool emit_inline_helper(CodeCache& cache, const KnownRegisters& known, StateSet dead_state) {
  const auto calls = [&](auto* helper) { return known.helper == to_address(helper); };
  const auto create_emitter = [&] { return HelperEmitter(cache, known, dead_state); };
  const uint64_t size = known.size.value_or(0);
  if (calls(heddle_on_mark_ended_scope) || calls(heddle_on_unmark_frame_bytes)) {
    create_emitter().emit_scope_change(calls(heddle_on_mark_ended_scope));
  } else if ((calls(heddle_on_check_read) || calls(heddle_on_check_write)) && size != 0 &&
             size <= kLineSize) {
    create_emitter().emit_check(size, calls(heddle_on_check_read) ? kCheckedRead : kCheckedWrite);
  } else if (calls(heddle_on_pop_temporary_block)) {
    create_emitter().emit_temporary_pop();
  } else if (calls(heddle_on_memcmp)) {
    create_emitter().emit_memcmp();
  } else {
    return false;
  }
  return true;
}

}  // namespace heddle::runtime
