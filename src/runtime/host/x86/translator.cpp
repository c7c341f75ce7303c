#include "runtime/host/x86/translator.h"

#include "runtime/abi/x87_state.h"
#include "runtime/host/machine/native/helpers.h"
#include "runtime/host/machine/native/segment.h"
#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/support/unwinder.h"
#include "runtime/host/x86/block_emitter.h"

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
  // Native code does not use %gs: ptrace rejects this base, so a debugger could not set registers.
  asm volatile("wrgsbase %0" : : "r"(-kShadowDistance));
  TranslatorData& data = get_translator_data();
  for (uint64_t size_log = 0; size_log < std::size(data.repeated_bytes); ++size_log) {
    for (uint64_t byte = 0; byte <= UINT8_MAX; ++byte) {
      data.repeated_bytes[size_log][byte] =
          byte * (0x0101'0101'0101'0101 >> (64 - (8 << size_log)));
    }
  }
  data.indirect_entries.fill(cache_.cold.get_address());
  cache_.emit_exit({TranslatorExit::Kind::kIndirectLink});
}

uint64_t Translator::get_translation(uint64_t guest_address) {
  uint64_t& translation = translations_[guest_address];
  if (translation != 0) return translation;
  if (std::min(cache_.hot.get_free_bytes(), cache_.cold.get_free_bytes()) < kMebibyte) {
    exit_with_error("the code cache is full");
  }
  return translation = emit_block(cache_, code_, plan_block(code_, guest_address));
}

uint64_t Translator::handle_exit(uint64_t exit_index, ScratchRegisters& registers) {
  const TranslatorExit exit = cache_.exits[exit_index];
  switch (exit.kind) {
    case TranslatorExit::Kind::kLink: {
      const uint64_t translation = get_translation(exit.guest_address);
      Assembler::patch_jump(exit.code_address, translation);
      return translation;
    }
    case TranslatorExit::Kind::kIndirectLink:
      return add_indirect_entry(registers.rax);
    case TranslatorExit::Kind::kRepeatedString:
      mark_repeated_string(code_.get_instruction(exit.guest_address), registers);
      return exit.code_address;
    case TranslatorExit::Kind::kX87Pointers:
      check_x87_pointers(exit.guest_address);
      return exit.code_address;
    case TranslatorExit::Kind::kAccessLimit:
      if (get_total_access_budget() < 0) report_access_limit(exit);
      return end_part(exit, registers);
    case TranslatorExit::Kind::kStop:
      break;
  }
  const Instruction& instruction = code_.get_instruction(exit.guest_address);
  if (instruction.flow == Flow::kEmptyLoop) report_empty_loop(instruction.target);
  abandon_segment(Service::kNeedsReplay, instruction.unsupported_feature, instruction.address);
}

// The comparison changes no flag: a jump table may be used between a test and its branch.
uint64_t Translator::add_indirect_entry(uint64_t guest_address) {
  Assembler& hot = cache_.hot;
  uint64_t& first_entry = get_translator_data().indirect_entries[guest_address & UINT16_MAX];
  const uint64_t entry = hot.get_address();
  hot.emit_move_immediate(kRcx, -guest_address);
  hot.emit_load_address(kRcx, {kRcx, 0, kRax});
  hot.emit_bytes({0xe3, 5});  // jrcxz over the next instruction
  hot.emit_jump(first_entry);
  hot.emit_load(kRax, get_save_slot(kRax));
  hot.emit_load(kRcx, get_save_slot(kRcx));
  // A new translation follows directly.
  const bool is_translated = translations_.contains(guest_address);
  const uint64_t translation = get_translation(guest_address);
  if (is_translated) hot.emit_jump(translation);
  return first_entry = entry;
}

// Returns the code at which to continue. The callbacks of `exit` have not run.
uint64_t Translator::end_part(const TranslatorExit& exit, ScratchRegisters& registers) {
  ControlBlock& block = get_control_block();
  block.access_budget += exit.callback_count;
  if (!is_segment_divisible() || !can_save_guest_state(exit.guest_address)) {
    defer_access_budget(kDivisibleAccessCount);
    return get_translation(exit.guest_address);
  }
  registers.r10 = block.parts.register_area;
  registers.r11 = exit.guest_address;
  return get_translation(to_address(heddle_end_part));
}

void Translator::report_access_limit(const TranslatorExit& exit) {
  int64_t budget = get_total_access_budget() + exit.callback_count;
  for (uint64_t address = exit.guest_address;;) {
    const Instruction& instruction = code_.get_instruction(address);
    if (instruction.flow == Flow::kCallback && --budget < 0) {
      if ((instruction.kills & kReturnSlot) != 0) heddle_on_access_limit(instruction.next);
      abandon_segment(Service::kNeedsReplay, "a hang in a tail call of a callback");
    }
    address = instruction.next;
  }
}

extern "C" void heddle_on_translator_exit(ScratchRegisters* registers) {
  ControlBlock& block = get_control_block();
  block.jump_target = active_translator->handle_exit(block.helper_argument, *registers);
}

}  // namespace heddle::runtime
