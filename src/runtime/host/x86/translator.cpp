#include "runtime/host/x86/translator.h"

#include <sys/mman.h>

#include "runtime/abi/x87_state.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/segment.h"
#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/support/unwinder.h"
#include "runtime/host/x86/budget_planner.h"
#include "runtime/host/x86/deferred_effects.h"
#include "runtime/host/x86/fragment_builder.h"
#include "runtime/host/x86/fragment_emitter.h"
#include "runtime/host/x86/mark_emitter.h"
#include "runtime/host/x86/mark_planner.h"
#include "runtime/host/x86/search_planner.h"
#include "runtime/host/x86/stride_planner.h"

namespace heddle::runtime {
namespace {

Translator* active_translator = nullptr;

void mark_repeated_string(const Instruction& instruction, const ScratchRegisters& registers) {
  const uint64_t size = std::min(registers.rcx, kGuestBegin) * instruction.operands[0].size;
  const uint8_t read_marks = get_read_marks(instruction.address);
  if (read_marks == 0) return;
  if (instruction.operand_count == 2) mark_guest_range(registers.rsi, size, read_marks | kInput);
  mark_guest_range(registers.rdi, size, get_write_marks(instruction.address));
}

// Whether heddle_end_part preserves all live state at the callback at `guest_address`. The runtime
// calls callbacks for inline assembly, whose x87, MMX and AVX-512 registers may be live. The end of
// a part also clears the x87 status word and pointers, which the guest could see.
bool can_save_guest_state(uint64_t guest_address) {
  const X87Environment x87 = X87Environment::store_registers();
  return !is_runtime_code(guest_address) && static_cast<uint16_t>(x87.status) == 0 &&
         x87.pointers[0] == 0;
}

// After a translated x87 instruction, the fnstenv at `guest_address` would store an address in the
// code cache. The runtime discards that address, and no record comes from exclusive marks.
void check_x87_pointers(uint64_t guest_address) {
  if (!is_runtime_code(guest_address) && monitor_marking != MonitorMarking::kExclusive &&
      X87Environment::store_registers().pointers[0] != 0) {
    abandon_segment(Service::kNeedsReplay, "fnstenv after x87 arithmetic", guest_address);
  }
}

}  // namespace

Translator::Translator() {
  active_translator = this;
  strided_marker = &strided_marker_;
  // Native code does not use %gs: ptrace rejects this base, so a debugger could not set registers.
  asm volatile("wrgsbase %0" : : "r"(-kShadowDistance));
  // The tables are sparse, and the first two are filled here anyway. The advice may fail.
  call_kernel(SYS_madvise, kTranslatorData.begin, 2 * kMebibyte, MADV_HUGEPAGE);
  TranslatorData& data = get_translator_data();
  data.indirect_entries.fill(cache_.cold.get_address());
  cache_.emit_exit({TranslatorExit::Kind::kIndirectLink});
  data.return_entries.fill(cache_.cold.get_address());
  cache_.emit_exit({TranslatorExit::Kind::kReturnLink});
}

Translator::Entry& Translator::get_entry(uint64_t guest_address) {
  Entry& entry = entries_[guest_address];
  if (entry.code != 0) return entry;
  if (cache_.is_full()) exit_with_error("the code cache is full");
  Fragment fragment = build_basic_fragment(code_, guest_address, is_boundary_);
  plan_deferred_effects(fragment);
  plan_single_charges(fragment);
  plan_marks(fragment, code_, false);
  entry.code = cache_.basic.main.get_address();
  // A process with exclusive marks runs only one schedule.
  if (monitor_marking != MonitorMarking::kExclusive) {
    emit_counter(guest_address, entry, fragment.blocks[0].operations[0].free_state);
  }
  entry.basic_code = cache_.basic.main.get_address();
  emit_fragment(cache_, cache_.basic, fragment);
  return entry;
}

// A block that starts with live flags is only counted, and becomes a part of other fragments.
void Translator::emit_counter(uint64_t guest_address, Entry& entry, StateSet free_state) {
  Assembler& main = cache_.basic.main;
  entry.remaining_count = &cache_.add_counter(kHotExecutionCount);
  emit_preserving_flags(main, free_state, [&] {
    main.emit_operation(kSubtract, to_memory(*entry.remaining_count), 1, sizeof(int32_t));
  });
  if ((free_state & kAllFlags) != kAllFlags) return;
  main.emit_branch(kZero, cache_.cold.get_address());
  cache_.emit_exit({TranslatorExit::Kind::kHotBlock, guest_address});
}

uint64_t Translator::optimize_block(uint64_t guest_address) {
  Entry& entry = get_entry(guest_address);
  if (!cache_.has_space_to_optimize()) return entry.basic_code;
  const auto get_execution_count = [&](uint64_t address) -> std::optional<uint64_t> {
    const auto known = entries_.find(address);
    if (known == entries_.end()) return std::nullopt;
    return kHotExecutionCount - static_cast<uint32_t>(*known->second.remaining_count);
  };
  // A block that a fragment includes gets hot only by other entries, such as the start of a part.
  // It needs no further copy of the loops around it.
  const auto is_boundary = [&](uint64_t address) {
    const auto known = entry.is_included ? entries_.find(address) : entries_.end();
    return (known != entries_.end() && known->second.is_optimized) || is_boundary_(address);
  };
  Fragment fragment =
      build_optimized_fragment(code_, guest_address, get_execution_count, is_boundary);
  entry.is_optimized = true;
  for (const uint64_t address : fragment.block_addresses) {
    if (const auto known = entries_.find(address); known != entries_.end()) {
      known.value().is_included = true;
    }
  }
  plan_search_loops(fragment, cache_);
  fragment.peel_loops();
  fragment.merge_blocks();
  plan_deferred_effects(fragment);
  plan_strided_loops(fragment, cache_.loops);
  plan_combined_charges(fragment);
  plan_marks(fragment, code_, true);
  cache_.optimized.main.align_with_nops(16);
  entry.code = cache_.optimized.main.get_address();
  reductions_.emit_loop_entry(cache_.optimized.main, guest_address);
  emit_fragment(cache_, cache_.optimized, fragment);
  for (const uint64_t jump : std::exchange(entry.jumps, {})) {
    Assembler::patch_jump(jump, entry.code);
  }
  return entry.code;
}

uint64_t Translator::link_jump(uint64_t instruction_end, uint64_t guest_address) {
  Entry& entry = get_entry(guest_address);
  Assembler::patch_jump(instruction_end, entry.code);
  entry.jumps.push_back(instruction_end);
  return entry.code;
}

uint64_t Translator::handle_exit(uint64_t exit_index, ScratchRegisters& registers) {
  const TranslatorExit exit = cache_.exits[exit_index];
  switch (exit.kind) {
    case TranslatorExit::Kind::kLink:
      return link_jump(exit.code_address, exit.guest_address);
    case TranslatorExit::Kind::kIndirectLink:
      return add_indirect_entry(registers.rax);
    case TranslatorExit::Kind::kReturnLink:
      return add_return_entry(*to_pointer<uint64_t>(get_control_block().helper_context.rsp));
    case TranslatorExit::Kind::kHotBlock:
      return optimize_block(exit.guest_address);
    case TranslatorExit::Kind::kRepeatedString:
      mark_repeated_string(code_.get_instruction(exit.guest_address), registers);
      return exit.code_address;
    case TranslatorExit::Kind::kX87Pointers:
      check_x87_pointers(exit.guest_address);
      return exit.code_address;
    case TranslatorExit::Kind::kAccessLimit:
      return handle_access_limit(exit, registers);
    case TranslatorExit::Kind::kExtendLoop:
      exit.loop->extend_loop(get_translator_data().loop_state);
      return exit.code_address;
    case TranslatorExit::Kind::kEndLoop:
      exit.loop->end_loop(get_translator_data().loop_state, exit.progress);
      return exit.code_address;
    case TranslatorExit::Kind::kReductionLoop:
      return reductions_.skip_iterations(exit.guest_address, registers);
    case TranslatorExit::Kind::kStop:
      break;
  }
  const Instruction& instruction = code_.get_instruction(exit.guest_address);
  if (instruction.flow == Flow::kEmptyLoop) report_empty_loop(instruction.target);
  abandon_segment(Service::kNeedsReplay, instruction.unsupported_feature, instruction.address);
}

// The comparison changes no flag: a jump table may be used between a test and its branch.
uint64_t Translator::add_indirect_entry(uint64_t guest_address) {
  Assembler& side = cache_.optimized.side;
  uint64_t& first_entry = get_translator_data().indirect_entries[guest_address & UINT16_MAX];
  const uint64_t entry = side.get_address();
  side.emit_move_immediate(kRcx, -guest_address);
  side.emit_load_address(kRcx, {kRcx, 0, kRax});
  side.emit_bytes({0xe3, 5});  // jrcxz over the next instruction
  side.emit_jump(first_entry);
  side.emit_load(kRax, get_save_slot(kRax));
  side.emit_load(kRcx, get_save_slot(kRcx));
  link_jump(side.emit_jump(0), guest_address);
  return first_entry = entry;
}

uint64_t Translator::add_return_entry(uint64_t guest_address) {
  Assembler& side = cache_.optimized.side;
  uint64_t& first_entry = get_translator_data().return_entries[guest_address & UINT16_MAX];
  const uint64_t entry = side.get_address();
  side.emit_move_immediate(kRcx, guest_address);
  side.emit_compare(kRcx, {kRsp});
  side.emit_branch(kNotZero, first_entry);
  side.emit_load(kRcx, get_save_slot(kRcx));
  side.emit_load_address(kRsp, {kRsp, 8});
  link_jump(side.emit_jump(0), guest_address);
  return first_entry = entry;
}

// Returns the code at which to continue. The callbacks of `exit` have not run.
uint64_t Translator::handle_access_limit(const TranslatorExit& exit, ScratchRegisters& registers) {
  ControlBlock& block = get_control_block();
  if (exit.callback_count == 1 && get_total_access_budget() < 0) {
    const Instruction& callback = code_.get_instruction(exit.guest_address);
    if ((callback.kills & kReturnSlot) != 0) heddle_on_access_limit(callback.next);
    abandon_segment(Service::kNeedsReplay, "a hang in a tail call of a callback");
  }
  block.access_budget += exit.callback_count;
  // Basic code finds the callback at which the budget ends.
  if (exit.callback_count != 1) return get_entry(exit.guest_address).basic_code;
  if (extend_searching_part()) return get_translation(exit.guest_address);
  if (!is_segment_divisible() || !can_save_guest_state(exit.guest_address)) {
    defer_access_budget(kDivisibleAccessCount);
    return get_translation(exit.guest_address);
  }
  dead_registers_.clear_dead_registers(exit.guest_address, block.helper_context, registers);
  registers.r10 = block.parts.register_area;
  registers.r11 = exit.guest_address;
  if (part_end_code_ == 0) {
    const uint64_t target = get_translation(to_address(heddle_end_part));
    part_end_code_ = cache_.cold.get_address();
    cache_.emit_context_load();
    cache_.cold.emit_jump(target);
  }
  return part_end_code_;
}

extern "C" void heddle_on_translator_exit(ScratchRegisters* registers) {
  ControlBlock& block = get_control_block();
  block.jump_target = active_translator->handle_exit(block.helper_argument, *registers);
}

}  // namespace heddle::runtime
