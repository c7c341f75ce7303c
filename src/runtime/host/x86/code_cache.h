// The memory that translated code lives in and refers to.
#pragma once

#include <array>
#include <vector>

#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

struct TranslatorData {
  std::array<uint64_t, 16> saved_registers;
  uint64_t saved_flags;
  std::array<uint64_t, 256> repeated_bytes[4];  // [N][B] is byte B, 2^N times.
  // By the low 16 bits of an indirect transfer's target: code that compares the target in rax with
  // the known ones.
  std::array<uint64_t, 1 << 16> indirect_entries;
};

static_assert(sizeof(TranslatorData) <= kTranslatorData.size());

inline TranslatorData& get_translator_data() {
  return *to_pointer<TranslatorData>(kTranslatorData.begin);
}

// `field` must be part of the TranslatorData or the ControlBlock.
inline Memory to_memory(const auto& field) { return Memory::at(runtime::to_address(&field)); }

inline Memory get_save_slot(Register reg) {
  return to_memory(get_translator_data().saved_registers[reg]);
}

// A point at which translated code calls the translator.
struct TranslatorExit {
  enum class Kind {
    kLink,            // Translate `guest_address` and patch the jump that ends at `code_address`.
    kIndirectLink,    // Translate the address in rax.
    kRepeatedString,  // Mark the operands of `guest_address` and continue at `code_address`.
    kAccessLimit,     // The `callback_count` callbacks from `guest_address` on exceed the budget.
    kX87Pointers,     // Check the fnstenv at `guest_address` and continue at `code_address`.
    kStop,            // The instruction at `guest_address` is an empty loop or is not supported.
  };

  Kind kind;
  uint64_t guest_address = 0;
  uint64_t code_address = 0;
  int64_t callback_count = 0;
};

struct CodeCache {
  static constexpr uint64_t kMiddle = kCodeCache.begin + kCodeCache.size() / 2;

  // Returns a location that holds `value`. No instruction may be under construction in `cold`.
  Memory add_constant(uint64_t value) {
    const uint64_t address = cold.get_address();
    cold.emit_integer(value, sizeof value);
    return Memory::at(address);
  }

  // Emits what the macro call_on_helper_stack does.
  static void emit_helper_call(Assembler& assembler, const Memory& function) {
    const Memory guest_stack_pointer = to_memory(get_control_block().helper_context.rsp);
    assembler.emit_store(guest_stack_pointer, kRsp);
    assembler.emit_move_immediate(kRsp, kHelperStack.end);
    assembler.emit_indirect_call(function);
    assembler.emit_load(kRsp, guest_stack_pointer);
  }

  // Emits a call of the translator into `cold`.
  void emit_exit(const TranslatorExit& exit) {
    const ControlBlock& block = get_control_block();
    cold.emit_store_immediate(to_memory(block.helper_argument), static_cast<int32_t>(exits.size()),
                              8);
    exits.push_back(exit);
    emit_helper_call(cold, translator_exit_function);
    cold.emit_indirect_jump(to_memory(block.jump_target));
  }

  Assembler hot{{kCodeCache.begin, kMiddle}};
  Assembler cold{{kMiddle, kCodeCache.end}};  // Paths that are rarely taken, and constants.
  std::vector<TranslatorExit> exits;

  const Memory translator_exit_function = add_constant(to_address(heddle_run_translator_exit));
  const Memory touch_page_function = add_constant(to_address(heddle_run_touch_page));
  const Memory helper_function = add_constant(to_address(heddle_run_helper));
  const Memory leave_guest_function = add_constant(to_address(heddle_leave_guest));
};

}  // namespace heddle::runtime
