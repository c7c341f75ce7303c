#include "runtime/host/x86/block_emitter.h"

#include <bit>

#include "runtime/host/machine/native/virtual_cpu.h"
#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/x86/mark_emitter.h"

namespace heddle::runtime {
namespace {

class BlockEmitter {
 public:
  BlockEmitter(CodeCache& cache, GuestCode& code, const BlockPlan& plan)
      : cache_(cache), hot_(cache.hot), code_(code), plan_(plan) {}

  void emit_instructions() {
    for (size_t index = 0; index < plan_.instructions.size(); ++index) {
      const PlannedInstruction& planned = plan_.instructions[index];
      const Instruction& instruction = *planned.instruction;
      if (index != 0 && index == plan_.loop_index) {
        complete_live_effects(instruction.address);
        hot_.align_with_nops(32);
        loop_code_ = hot_.get_address();
      }
      // A direct transfer completes only what is live at its target.
      const bool has_known_successor = instruction.falls_through() ||
                                       instruction.flow == Flow::kJump ||
                                       instruction.flow == Flow::kCall;
      complete_effects(instruction.uses, instruction.address);
      emit_operand_marks(planned);
      deferred_.state &= ~instruction.kills;
      if (!has_known_successor) complete_effects(kAllState, instruction.address);
      emit_instruction(index);
    }
    const Instruction& last = *plan_.instructions.back().instruction;
    if (last.falls_through()) emit_jump_to_guest(last.next);
    for (const SideExit& exit : side_exits_) {
      Assembler::patch_jump(exit.branch_end, hot_.get_address());
      deferred_ = exit.deferred;
      emit_jump_to_guest(exit.target, exit.closes_loop);
    }
  }

 private:
  // A callback clears r10 and r11 and leaves its return address below the stack pointer. Translated
  // code does that only where the guest can tell.
  struct DeferredEffects {
    StateSet state = 0;
    uint64_t return_address = 0;
  };

  struct SideExit {
    uint64_t branch_end;
    uint64_t target;
    bool closes_loop;
    DeferredEffects deferred;
  };

  StateSet find_dead_state(uint64_t address) {
    return ~code_.find_live_state(address, kAllState & ~kReturnSlot & ~deferred_.state);
  }

  // Emits the deferred effects on `state`. `address` is the guest's next instruction.
  void complete_effects(StateSet state, uint64_t address) {
    state &= deferred_.state;
    if ((state & kReturnSlot) != 0) {
      const MemoryOperand slot{.memory = {kRsp, -8}, .size = 8};
      if (const uint8_t marks = get_write_marks(address)) {
        emit_marks(cache_, slot, marks, find_dead_state(address));
      }
      hot_.emit_push(cache_.add_constant(deferred_.return_address));
      hot_.emit_load_address(kRsp, {kRsp, 8});
    }
    for (Register reg : {kR10, kR11}) {
      if ((state & to_state(reg)) != 0) hot_.emit_move_immediate(reg, 0);
    }
    deferred_.state &= ~state;
  }

  void complete_live_effects(uint64_t address) {
    complete_effects(code_.find_live_state(address, deferred_.state), address);
    deferred_.state = 0;
  }

  void emit_operand_marks(const PlannedInstruction& planned) {
    const Instruction& instruction = *planned.instruction;
    // Reads come first: the operands of one instruction may overlap.
    for (const bool is_read : {true, false}) {
      for (size_t index = 0; index < instruction.operand_count; ++index) {
        const MemoryOperand& operand = instruction.operands[index];
        if (planned.marks[index] == 0 || operand.is_read != is_read) continue;
        emit_marks(cache_, operand, planned.marks[index], find_dead_state(instruction.address));
      }
    }
  }

  void emit_instruction(size_t index) {
    const PlannedInstruction& planned = plan_.instructions[index];
    const Instruction& instruction = *planned.instruction;
    switch (instruction.flow) {
      case Flow::kNext:
        if (instruction.stores_x87_pointers) {
          cache_.emit_exit({TranslatorExit::Kind::kX87Pointers, instruction.address,
                            hot_.emit_jump(cache_.cold.get_address())});
        }
        return emit_copy(instruction);
      case Flow::kCallback:
        return emit_callback(index);
      case Flow::kBranch:
        return emit_branch(planned);
      case Flow::kCall:
        hot_.emit_push(cache_.add_constant(instruction.next));
        [[fallthrough]];
      case Flow::kJump:
        if (!planned.is_branch_taken) emit_jump_to_guest(instruction.target, planned.closes_loop);
        return;
      case Flow::kIndirectCall:
      case Flow::kIndirectJump:
      case Flow::kReturn:
        return emit_indirect_transfer(instruction);
      case Flow::kSystemCall:
        hot_.emit_move_immediate(kRcx, instruction.next);
        return emit_jump_to_guest(to_address(heddle_system_call_entry));
      case Flow::kHelper:
        return CodeCache::emit_helper_call(hot_, cache_.helper_function);
      case Flow::kLeaveGuest:
        return hot_.emit_indirect_jump(cache_.leave_guest_function);
      case Flow::kRepeatedString:
        cache_.emit_exit({TranslatorExit::Kind::kRepeatedString, instruction.address,
                          hot_.emit_jump(cache_.cold.get_address())});
        return emit_copy(instruction);
      case Flow::kEmptyLoop:
      case Flow::kUnsupported:
        hot_.emit_jump(cache_.cold.get_address());
        return cache_.emit_exit({TranslatorExit::Kind::kStop, instruction.address});
    }
  }

  // The code cache is out of reach of a rip-relative operand, so a register takes the address.
  void emit_copy(const Instruction& instruction) {
    const uint32_t length = instruction.next - instruction.address;
    note_instruction_copy(instruction.address, hot_.get_address());
    if (instruction.relative_address == 0) return hot_.emit_copy(instruction.address, length);
    if (instruction.value_operation == ValueOperation::kLoadAddress) {
      return hot_.emit_move_immediate(instruction.destination, instruction.relative_address);
    }
    const StateSet available = 0xff & ~(to_state(kRsp) | instruction.uses | instruction.changes);
    const StateSet dead = available & find_dead_state(instruction.address);
    const auto base = static_cast<Register>(std::countr_zero(dead != 0 ? dead : available));
    if (dead == 0) hot_.emit_store(get_save_slot(base), base);
    hot_.emit_move_immediate(base, instruction.next);
    uint8_t& modrm = *to_pointer(hot_.get_address() + instruction.modrm_offset);
    hot_.emit_copy(instruction.address, length);
    modrm = 0x80 | (modrm & 0x38) | base;  // [base + the same 32-bit displacement]
    if (dead == 0) hot_.emit_load(base, get_save_slot(base));
  }

  void emit_callback(size_t index) {
    const PlannedInstruction& planned = plan_.instructions[index];
    const Instruction& instruction = *planned.instruction;
    if (!planned.is_straight()) {
      hot_.emit_bytes(
          {0x48, 0x83, 0xfe, static_cast<uint8_t>(instruction.callback->size)});  // cmp rsi
      cache_.emit_exit({TranslatorExit::Kind::kLink, instruction.target,
                        hot_.emit_branch(kNotZero, cache_.cold.get_address())});
    }
    if (index >= counted_end_) emit_budget_check(index);
    deferred_.state |= instruction.kills & ~kAllFlags;
    if ((instruction.kills & kReturnSlot) != 0) deferred_.return_address = instruction.next;
    emit_returned_frame_check(instruction);
    if (planned.marks[0] != 0) {
      const MemoryOperand operand{.memory = {kRdi},
                                  .size = static_cast<uint8_t>(instruction.callback->size)};
      emit_marks(cache_, operand, planned.marks[0], instruction.kills);
    }
  }

  // Suspects the page of rdi if is_below_stack_pointer holds. A callback kills r10, r11 and the
  // flags.
  void emit_returned_frame_check(const Instruction& callback) {
    using PageStatus = PageTracker::PageStatus;
    static_assert(sizeof(PageStatus) == 8, "the size must be a scale of an index register");
    const bool is_return_address_pushed = (callback.kills & kReturnSlot) == 0;
    Assembler& cold = cache_.cold;
    hot_.emit_load_address(kR10, {kRdi, is_return_address_pushed ? -8 : 0});
    hot_.emit_bytes({0x49, 0x29, 0xe2, 0x49, 0x81, 0xfa});  // sub r10, rsp; cmp r10
    hot_.emit_integer(-HEDDLE_RETURNED_FRAMES_SIZE, 4);
    const uint64_t next_code = hot_.emit_branch(kNotBelow, cold.get_address());

    cold.emit_load_address(kR10, {kRsp});
    cold.emit_shift_right(kR10, HEDDLE_THREAD_AREAS_SHIFT);
    cold.emit_bytes({0x49, 0x81, 0xfa});  // cmp r10
    cold.emit_integer(HEDDLE_THREAD_AREAS_PREFIX, 4);
    cold.emit_branch(kNotZero, next_code);
    cold.emit_load_address(kR10, {kRdi});
    cold.emit_shift_right(kR10, std::countr_zero(kPageSize));
    const uint64_t first_flag =
        to_address(&page_tracker->statuses[kPageFlags.begin].has_use_after_free);
    cold.emit_move_immediate(kR11, first_flag - kPageFlags.begin * sizeof(PageStatus));
    cold.emit_store_immediate({kR11, 0, kR10, sizeof(PageStatus)}, 1, 1);
    cold.emit_jump(next_code);
  }

  // Counts the callbacks from `index` to the next exit at once.
  void emit_budget_check(size_t index) {
    int8_t count = 0;
    for (counted_end_ = index; counted_end_ < plan_.instructions.size(); ++counted_end_) {
      const Instruction& instruction = *plan_.instructions[counted_end_].instruction;
      if (counted_end_ != index && !plan_.instructions[counted_end_].is_straight()) break;
      if (instruction.flow == Flow::kCallback) ++count;
    }
    hot_.emit_operation(kSubtract, to_memory(get_control_block().access_budget), count, 8);
    hot_.emit_branch(kSign, cache_.cold.get_address());
    cache_.emit_exit({TranslatorExit::Kind::kAccessLimit,
                      plan_.instructions[index].instruction->address, 0, count});
  }

  void emit_branch(const PlannedInstruction& planned) {
    const Instruction& instruction = *planned.instruction;
    const uint8_t condition = instruction.condition ^ (planned.is_branch_taken ? 1 : 0);
    const uint64_t target = planned.is_branch_taken ? instruction.next : instruction.target;
    if (code_.find_live_state(target, deferred_.state) != 0) {
      side_exits_.push_back(
          {hot_.emit_branch(condition, 0), target, planned.closes_loop, deferred_});
    } else if (planned.closes_loop) {
      hot_.emit_branch(condition, loop_code_);
    } else {
      cache_.emit_exit({TranslatorExit::Kind::kLink, target,
                        hot_.emit_branch(condition, cache_.cold.get_address())});
    }
  }

  void emit_jump_to_guest(uint64_t target, bool closes_loop = false) {
    complete_live_effects(target);
    if (closes_loop) {
      hot_.emit_jump(loop_code_);
    } else {
      cache_.emit_exit(
          {TranslatorExit::Kind::kLink, target, hot_.emit_jump(cache_.cold.get_address())});
    }
  }

  void emit_indirect_transfer(const Instruction& instruction) {
    hot_.emit_store(get_save_slot(kRax), kRax);
    hot_.emit_store(get_save_slot(kRcx), kRcx);
    const MemoryOperand& operand = instruction.operands[0];
    if (instruction.flow == Flow::kReturn) {
      hot_.emit_bytes({0x58});  // pop rax
    } else if (instruction.source != kNoRegister) {
      hot_.emit_load_address(kRax, {instruction.source});
    } else if (operand.absolute_address != 0) {
      hot_.emit_move_immediate(kRax, operand.absolute_address);
      hot_.emit_load(kRax, {kRax});
    } else {
      if (operand.is_thread_local) hot_.emit_bytes({0x64});  // fs
      hot_.emit_load(kRax, operand.memory);
    }
    if (instruction.flow == Flow::kIndirectCall)
      hot_.emit_push(cache_.add_constant(instruction.next));
    hot_.emit_bytes({0x0f, 0xb7, 0xc8});  // movzx ecx, ax
    const Memory table = to_memory(get_translator_data().indirect_entries);
    hot_.emit_indirect_jump({kNoRegister, table.displacement, kRcx, 8});
  }

  CodeCache& cache_;
  Assembler& hot_;
  GuestCode& code_;
  const BlockPlan& plan_;
  DeferredEffects deferred_;
  std::vector<SideExit> side_exits_;
  uint64_t loop_code_ = 0;
  size_t counted_end_ = 0;  // The callbacks before this index are counted.
};

}  // namespace

uint64_t emit_block(CodeCache& cache, GuestCode& code, const BlockPlan& plan) {
  cache.hot.align_with_nops(16);
  const uint64_t address = cache.hot.get_address();
  BlockEmitter(cache, code, plan).emit_instructions();
  return address;
}

}  // namespace heddle::runtime
