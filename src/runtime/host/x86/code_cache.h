// The memory that translated code lives in and refers to.
#pragma once

#include <tsl/robin_map.h>

#include <array>
#include <deque>
#include <map>
#include <vector>

#include "runtime/host/support/hash.h"
#include "runtime/host/x86/search_loop.h"
#include "runtime/host/x86/strided_loop.h"

namespace heddle::runtime {

// The arguments and results of the code that a ReductionRunner emits.
struct ReductionFrame {
  std::array<uint64_t, 16> registers;
  std::array<uint64_t, 16> host_registers;
  uint64_t iteration_count;
};

struct TranslatorData {
  std::array<uint64_t, 16> saved_registers;
  uint64_t saved_flags;
  ReductionFrame reduction_frame;
  StridedLoopState loop_state;
  bool selects_second_return_address;
  // By the low 16 bits of a callback's address: whether its basic code has seen a thread area.
  std::array<bool, 1 << 16> has_stack_access;
  // By the low 16 bits of an indirect transfer's target: code that compares the target with the
  // known ones. For a jump or call the target is in rax, and for a return it is on the stack.
  std::array<uint64_t, 1 << 16> indirect_entries;
  std::array<uint64_t, 1 << 16> return_entries;
  SearchState search_state;
};

static_assert(sizeof(TranslatorData) <= kTranslatorData.size());

inline TranslatorData& get_translator_data() {
  return *to_pointer<TranslatorData>(kTranslatorData.begin);
}

inline bool& get_stack_access_flag(const Instruction& callback) {
  return get_translator_data().has_stack_access[callback.address & UINT16_MAX];
}

// `field` must be part of the TranslatorData, the ControlBlock or the CodeCache.
inline Memory to_memory(const auto& field) { return Memory::at(runtime::to_address(&field)); }

inline Memory get_save_slot(Register reg) {
  return to_memory(get_translator_data().saved_registers[reg]);
}

// A point at which translated code calls the translator.
struct TranslatorExit {
  enum class Kind {
    kLink,            // Translate `guest_address` and patch the jump that ends at `code_address`.
    kIndirectLink,    // Translate the address in rax.
    kReturnLink,      // Translate the return address.
    kHotBlock,        // Optimize the code from `guest_address` on.
    kRepeatedString,  // Mark the operands of `guest_address` and continue at `code_address`.
    kAccessLimit,     // The `callback_count` callbacks from `guest_address` on exceed the budget.
    kX87Pointers,     // Check the fnstenv at `guest_address` and continue at `code_address`.
    kExtendLoop,      // Call StridedLoop::extend_loop and continue at `code_address`.
    kEndLoop,         // Call StridedLoop::end_loop and continue at `code_address`.
    kReductionLoop,   // Call ReductionRunner::skip_iterations for `guest_address`.
    kStop,            // The instruction at `guest_address` is an empty loop or is not supported.
  };

  Kind kind;
  uint64_t guest_address = 0;
  uint64_t code_address = 0;
  int64_t callback_count = 0;
  const StridedLoop* loop = nullptr;
  StridedLoop::Progress progress;
};

// The code of one tier.
struct CodeArea {
  Assembler main;
  Assembler side;  // Sets the marks that are missing.
};

class CodeCache {
 public:
  // Returns `count` of 16 equal parts, from part `index` on.
  static constexpr AddressRange get_part(uint64_t index, uint64_t count = 1) {
    const uint64_t size = kCodeCache.size() / 16 & -kPageSize;
    return {kCodeCache.begin + index * size, kCodeCache.begin + (index + count) * size};
  }

  bool is_full() const {
    return std::min({optimized.side.get_free_bytes(), basic.main.get_free_bytes(),
                     basic.side.get_free_bytes(), cold.get_free_bytes(),
                     constants_.get_free_bytes(), counters_.get_free_bytes()}) < kMebibyte;
  }
  // Optimized code leaves a reserve to the code that the program cannot run without.
  bool has_space_to_optimize() const {
    return optimized.main.get_free_bytes() > kMebibyte &&
           std::min(optimized.side.get_free_bytes(), cold.get_free_bytes() / 4) >
               get_part(0).size() / 2;
  }

  // Returns a location that holds `value`.
  Memory add_constant(uint64_t value) {
    const auto [entry, is_new] = constant_addresses_.try_emplace(value, constants_.get_address());
    if (is_new) constants_.emit_integer(value, sizeof value);
    return Memory::at(entry->second);
  }

  Memory add_constants(std::span<const uint64_t> values) {
    const uint64_t address = constants_.get_address();
    constants_.emit_copy(to_address(values.data()), values.size_bytes());
    return Memory::at(address);
  }

  // As add_constants, for a table that many fragments use.
  Memory add_shared_constants(std::span<const uint64_t> values) {
    const auto [entry, is_new] = table_addresses_.try_emplace({values.begin(), values.end()});
    if (is_new) {
      constants_.align_with_nops(kLineSize);
      entry->second = add_constants(values);
    }
    return entry->second;
  }

  template <typename Counter = int32_t>
  Counter& add_counter(std::type_identity_t<Counter> value) {
    counters_.align_with_nops(sizeof value);
    counters_.emit_integer(value, sizeof value);
    return *to_pointer<Counter>(counters_.get_address() - sizeof value);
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
    const bool saves_only_avx = exit.loop != nullptr && !exit.loop->may_keep_avx512_state;
    emit_helper_call(cold, add_constant(to_address(saves_only_avx ? heddle_run_avx_translator_exit
                                                                  : heddle_run_translator_exit)));
    cold.emit_indirect_jump(to_memory(block.jump_target));
  }

  // Emits into `cold` what gives the guest the callee-saved registers that an exit has changed.
  void emit_context_load() {
    const Context& context = get_control_block().helper_context;
    cold.emit_load(kRbx, to_memory(context.rbx));
    cold.emit_load(kRbp, to_memory(context.rbp));
    cold.emit_load(kR12, to_memory(context.r12));
    cold.emit_load(kR13, to_memory(context.r13));
    cold.emit_load(kR14, to_memory(context.r14));
    cold.emit_load(kR15, to_memory(context.r15));
  }

  CodeArea optimized{Assembler(get_part(0)), Assembler(get_part(1, 2))};
  CodeArea basic{Assembler(get_part(3, 3)), Assembler(get_part(6, 4))};
  Assembler cold{get_part(10, 5)};  // Calls of the host.
  std::vector<TranslatorExit> exits;
  std::deque<StridedLoop> loops;
  std::deque<SearchLoop> search_loops;

 private:
  static constexpr uint64_t kCounterBytes = 4 * kMebibyte;

  // No page has both code and data, whose writes would flush the processor's pipeline.
  Assembler counters_{{get_part(15).begin, get_part(15).begin + kCounterBytes}};
  Assembler constants_{{get_part(15).begin + kCounterBytes, get_part(15).end}};
  tsl::robin_map<uint64_t, uint64_t, AddressHash> constant_addresses_;
  std::map<std::vector<uint64_t>, Memory> table_addresses_;
};

}  // namespace heddle::runtime
