#include "runtime/host/x86/fragment_emitter.h"

#include <bit>

#include "runtime/host/machine/native/virtual_cpu.h"
#include "runtime/host/x86/helper_emitter.h"
#include "runtime/host/x86/mark_emitter.h"
#include "runtime/host/x86/search_emitter.h"

namespace heddle::runtime {
namespace {

// Whether the block only jumps to other translated code, so that its predecessor can do that.
bool is_plain_exit(const Block& block) {
  return block.is_exit && block.refunded_access_count == 0 &&
         block.operations.front().instruction.flow == Flow::kJump;
}

// Returns the order of the blocks in memory. Each is followed by its most frequent successor.
std::vector<BlockIndex> lay_out_blocks(const Fragment& fragment) {
  const std::vector<Block>& blocks = fragment.blocks;
  std::vector<BlockIndex> order;
  std::vector<bool> is_placed(blocks.size());
  for (const bool places_exits : {false, true}) {
    const auto is_candidate = [&](BlockIndex index) {
      return !is_placed[index] && blocks[index].is_exit == places_exits &&
             !is_plain_exit(blocks[index]);
    };
    for (BlockIndex first = 0; first < blocks.size(); ++first) {
      for (BlockIndex index = first; is_candidate(index);) {
        order.push_back(index);
        is_placed[index] = true;
        for (const BlockIndex successor : blocks[index].successors) {
          if (is_candidate(successor) && (is_placed[index] || blocks[successor].execution_count >
                                                                  blocks[index].execution_count)) {
            index = successor;
          }
        }
      }
    }
  }
  return order;
}

// Returns the state that is dead after `operation`.
StateSet get_later_free_state(const Block& block, const GuestOperation& operation) {
  return &operation != &block.operations.back() ? (&operation)[1].free_state : 0;
}

class FragmentEmitter {
 public:
  FragmentEmitter(CodeCache& cache, CodeArea& area, const Fragment& fragment)
      : cache_(cache), area_(area), main_(area.main), fragment_(fragment) {}

  void emit_blocks() {
    const std::vector<BlockIndex> order = lay_out_blocks(fragment_);
    const std::vector<bool> clear_vectors = find_clear_vectors(fragment_);
    std::vector<uint64_t> addresses(fragment_.blocks.size());
    for (size_t position = 0; position < order.size(); ++position) {
      const BlockIndex index = order[position];
      if (fragment_.is_loop_header(index)) main_.align_with_nops(32);
      addresses[index] = main_.get_address();
      emit_block(fragment_.blocks[index], position + 1 < order.size() ? order[position + 1] : 0,
                 clear_vectors[index]);
    }
    for (const auto& [instruction_end, index] : jumps_) {
      Assembler::patch_jump(instruction_end, addresses[index]);
    }
  }

 private:
  // `following` is the block that is emitted next.
  void emit_block(const Block& block, BlockIndex following, bool has_clear_vectors) {
    if (block.refunded_access_count != 0) {
      emit_preserving_flags(main_, block.operations.front().free_state, [&] {
        main_.emit_operation(kAdd, to_memory(get_control_block().access_budget),
                             block.refunded_access_count, 8);
      });
    }
    KnownRegisters known{has_clear_vectors};
    for (const GuestOperation& operation : block.operations) {
      if (operation.instruction.flow == Flow::kCallback) emit_callback_exits(operation);
      emit_mark_groups(cache_, area_, operation.mark_groups, operation.free_state);
      const Instruction& instruction = operation.instruction;
      if (instruction.flow != Flow::kHelper || &area_ != &cache_.optimized ||
          !emit_inline_helper(cache_, known, get_later_free_state(block, operation))) {
        emit_instruction(operation);
      }
      known.apply_instruction(instruction);
    }
    if (block.successors.empty()) return;
    BlockIndex next = block.successors[0];
    if (block.successors.size() == 2) {
      BlockIndex target = block.successors[1];
      const Instruction& last = block.operations.back().instruction;
      uint8_t condition = last.condition;
      if (last.flow == Flow::kReturnGuard) {
        emit_return_address_comparison(last.target, target);
        condition = kNotZero;
      }
      if (target == following ||
          (next != following &&
           fragment_.blocks[next].execution_count > fragment_.blocks[target].execution_count)) {
        std::swap(next, target);
        condition ^= 1;
      }
      link_jump(main_.emit_branch(condition, 0), target);
    }
    if (next != following) link_jump(main_.emit_jump(0), next);
  }

  void link_jump(uint64_t instruction_end, BlockIndex target) {
    const Block& block = fragment_.blocks[target];
    if (is_plain_exit(block)) {
      link_to_guest(instruction_end, block.operations.front().instruction.target);
    } else {
      jumps_.emplace_back(instruction_end, target);
    }
  }

  void link_to_guest(uint64_t instruction_end, uint64_t guest_address) {
    Assembler::patch_jump(instruction_end, cache_.cold.get_address());
    cache_.emit_exit({TranslatorExit::Kind::kLink, guest_address, instruction_end});
  }

  // Sets the zero flag if the return address is `expected`, and may jump to `mismatch` otherwise.
  void emit_return_address_comparison(uint64_t expected, BlockIndex mismatch) {
    main_.emit_operation(kCompare, Memory{kRsp}, static_cast<int32_t>(expected), 4);
    link_jump(main_.emit_branch(kNotZero, 0), mismatch);
    main_.emit_operation(kCompare, Memory{kRsp, 4}, static_cast<int32_t>(expected >> 32), 4);
  }

  // No effect is deferred at these exits, since the callback replaces them all.
  void emit_callback_exits(const GuestOperation& operation) {
    const Instruction& instruction = operation.instruction;
    if (instruction.is_guessed_callback()) {
      main_.emit_operation(kCompare, kRsi, static_cast<int32_t>(instruction.callback->size));
      link_to_guest(main_.emit_branch(kNotZero, 0), instruction.target);
    }
    if (operation.accounting == CallbackAccounting::kConditional) {
      main_.emit_operation(
          kSubtract, to_memory(get_translator_data().loop_state.conditional_callback_count), 1, 8);
    }
    if (operation.charged_access_count == 0) return;
    main_.emit_operation(kSubtract, to_memory(get_control_block().access_budget),
                         operation.charged_access_count, 8);
    main_.emit_branch(kSign, cache_.cold.get_address());
    cache_.emit_exit({TranslatorExit::Kind::kAccessLimit, instruction.address, 0,
                      operation.charged_access_count});
  }

  // Calls the host, which continues after the call.
  void emit_host_call(TranslatorExit::Kind kind, const Instruction& instruction) {
    cache_.emit_exit({kind, instruction.address, main_.emit_jump(cache_.cold.get_address())});
  }

  void emit_instruction(const GuestOperation& operation) {
    const Instruction& instruction = operation.instruction;
    switch (instruction.flow) {
      case Flow::kNext:
        if (instruction.stores_x87_pointers) {
          emit_host_call(TranslatorExit::Kind::kX87Pointers, instruction);
        }
        return emit_copy(operation);
      case Flow::kCallback:
        if (&area_ == &cache_.basic) emit_stack_access_profile(instruction);
        return;
      case Flow::kBranch:
      case Flow::kReturnGuard:
        return;
      case Flow::kCall:
        return main_.emit_push(cache_.add_constant(instruction.next));
      case Flow::kJump:
        return link_to_guest(main_.emit_jump(0), instruction.target);
      case Flow::kIndirectCall:
      case Flow::kIndirectJump:
        return emit_indirect_transfer(instruction);
      case Flow::kReturn:
        return emit_return();
      case Flow::kStoreReturnSlot:
        emit_return_address_push(instruction);
        [[fallthrough]];
      case Flow::kInlinedReturn:
        return main_.emit_load_address(kRsp, {kRsp, 8});
      case Flow::kClearRegister:
        return main_.emit_move_immediate(instruction.destination, 0);
      case Flow::kMove:
        return emit_move(instruction);
      case Flow::kConditionalMove:
        return main_.emit_conditional_move(instruction.condition, instruction.destination,
                                           instruction.source);
      case Flow::kSelectReturnAddress:
        return main_.emit_store_condition(
            instruction.condition, to_memory(get_translator_data().selects_second_return_address));
      case Flow::kSystemCall:
        main_.emit_move_immediate(
            instruction.target == to_address(heddle_system_call_entry) ? kRcx : kRax,
            instruction.next);
        return link_to_guest(main_.emit_jump(0), instruction.target);
      case Flow::kHelper:
        return CodeCache::emit_helper_call(main_,
                                           cache_.add_constant(to_address(heddle_run_helper)));
      case Flow::kLeaveGuest:
        return main_.emit_indirect_jump(cache_.add_constant(to_address(heddle_leave_guest)));
      case Flow::kRepeatedString:
        emit_host_call(TranslatorExit::Kind::kRepeatedString, instruction);
        return emit_copy(operation);
      case Flow::kEmptyLoop:
      case Flow::kUnsupported:
        return emit_host_call(TranslatorExit::Kind::kStop, instruction);
      default:
        if (instruction.flow >= Flow::kCountSearch) return emit_search_operation(cache_, operation);
        return emit_loop_operation(operation);
    }
  }

  void emit_return_address_push(const Instruction& instruction) {
    if (instruction.second_return_address == 0) {
      return main_.emit_push(cache_.add_constant(instruction.next));
    }
    const Memory pair =
        cache_.add_constants(std::array{instruction.next, instruction.second_return_address});
    main_.emit_store(get_save_slot(kRax), kRax);
    main_.emit_load(kRax, to_memory(get_translator_data().selects_second_return_address), 1);
    main_.emit_push({kNoRegister, pair.displacement, kRax, sizeof(uint64_t)});
    main_.emit_load(kRax, get_save_slot(kRax));
  }

  void emit_move(const Instruction& move) {
    if (move.value_operation == ValueOperation::kLoadAddress) {
      main_.emit_load_address(move.destination, move.operands[0].memory);
    } else if (move.operand_count != 0) {
      main_.emit_load(move.destination, move.operands[0].memory);
    } else if (move.source != kNoRegister) {
      main_.emit_load_address(move.destination, {move.source});
    } else {
      main_.emit_move_immediate(move.destination, move.immediate);
    }
  }

  // A callback overwrites r10 and the flags.
  void emit_stack_access_profile(const Instruction& callback) {
    emit_thread_area_test(main_, kR10, {kRdi});
    const uint64_t skip = main_.emit_branch(kNotZero, 0);
    main_.emit_store_immediate(to_memory(get_stack_access_flag(callback)), 1, 1);
    Assembler::patch_jump(skip, main_.get_address());
  }

  void emit_loop_operation(const GuestOperation& operation) {
    const StridedLoop& loop = *operation.loop;
    const StridedLoopState& state = get_translator_data().loop_state;
    const Memory unmarked_count = to_memory(state.unmarked_iteration_count);
    const auto emit_loop_exit = [&](TranslatorExit::Kind kind) {
      cache_.emit_exit({.kind = kind,
                        .code_address = main_.emit_jump(cache_.cold.get_address()),
                        .loop = &loop,
                        .progress = operation.progress});
    };
    switch (operation.instruction.flow) {
      case Flow::kStartLoop:
        return main_.emit_store_immediate(to_memory(state.marked_iteration_count),
                                          kMarkedIterationCount, 8);
      case Flow::kRecordPointer: {
        const Memory& memory = loop.operands[operation.instruction.immediate].memory;
        const auto& [base, index] = state.registers[operation.instruction.immediate];
        if (memory.base != kNoRegister) main_.emit_store(to_memory(base), memory.base);
        if (memory.index != kNoRegister) main_.emit_store(to_memory(index), memory.index);
        return;
      }
      case Flow::kCountMarkedIteration:
        return main_.emit_operation(kSubtract, to_memory(state.marked_iteration_count), 1, 8);
      case Flow::kExtendLoop:
        emit_loop_exit(TranslatorExit::Kind::kExtendLoop);
        return main_.emit_operation(kCompare, unmarked_count, 0, 8);
      case Flow::kLoadCounter:
        main_.emit_store(to_memory(state.saved_register), loop.counter);
        return main_.emit_load(loop.counter, unmarked_count);
      case Flow::kCountUnmarkedIteration:
        return main_.emit_operation(kSubtract, loop.counter, 1);
      case Flow::kStoreCounter:
        main_.emit_store(unmarked_count, loop.counter);
        return main_.emit_load(loop.counter, to_memory(state.saved_register));
      default:
        return emit_loop_exit(TranslatorExit::Kind::kEndLoop);
    }
  }

  // The code cache is out of reach of a rip-relative operand, so a register takes the address.
  void emit_copy(const GuestOperation& operation) {
    const Instruction& instruction = operation.instruction;
    const uint32_t length = instruction.next - instruction.address;
    record_instruction_copy(instruction.address, main_.get_address());
    if (instruction.relative_address == 0) return main_.emit_copy(instruction.address, length);
    if (instruction.value_operation == ValueOperation::kLoadAddress) {
      return main_.emit_move_immediate(instruction.destination, instruction.relative_address);
    }
    const StateSet available = 0xff & ~(to_state(kRsp) | instruction.uses | instruction.changes);
    const StateSet dead = available & operation.free_state;
    const auto base = static_cast<Register>(std::countr_zero(dead != 0 ? dead : available));
    if (dead == 0) main_.emit_store(get_save_slot(base), base);
    main_.emit_move_immediate(base, instruction.next);
    uint8_t& modrm = *to_pointer(main_.get_address() + instruction.modrm_offset);
    main_.emit_copy(instruction.address, length);
    modrm = 0x80 | (modrm & 0x38) | base;  // [base + the same 32-bit displacement]
    if (dead == 0) main_.emit_load(base, get_save_slot(base));
  }

  void emit_indirect_transfer(const Instruction& instruction) {
    main_.emit_store(get_save_slot(kRax), kRax);
    main_.emit_store(get_save_slot(kRcx), kRcx);
    const MemoryOperand& operand = instruction.operands[0];
    if (instruction.source != kNoRegister) {
      main_.emit_load_address(kRax, {instruction.source});
    } else if (operand.absolute_address != 0) {
      main_.emit_move_immediate(kRax, operand.absolute_address);
      main_.emit_load(kRax, {kRax});
    } else {
      if (operand.is_thread_local) main_.emit_bytes({0x64});  // fs
      main_.emit_load(kRax, operand.memory);
    }
    if (instruction.flow == Flow::kIndirectCall) {
      main_.emit_push(cache_.add_constant(instruction.next));
    }
    main_.emit_bytes({0x0f, 0xb7, 0xc8});  // movzx ecx, ax
    emit_table_jump(to_memory(get_translator_data().indirect_entries));
  }

  void emit_return() {
    main_.emit_store(get_save_slot(kRcx), kRcx);
    main_.emit_load(kRcx, {kRsp}, 2);
    emit_table_jump(to_memory(get_translator_data().return_entries));
  }

  void emit_table_jump(const Memory& table) {
    main_.emit_indirect_jump({kNoRegister, table.displacement, kRcx, sizeof(uint64_t)});
  }

  CodeCache& cache_;
  CodeArea& area_;
  Assembler& main_;
  const Fragment& fragment_;
  std::vector<std::pair<uint64_t, BlockIndex>> jumps_;  // Their ends and targets.
};

}  // namespace

void emit_fragment(CodeCache& cache, CodeArea& area, const Fragment& fragment) {
  FragmentEmitter(cache, area, fragment).emit_blocks();
}

}  // namespace heddle::runtime
