#include "runtime/host/x86/decoder.h"

#include <Zydis/Zydis.h>

#include <algorithm>

#include "runtime/abi/transitions.h"

namespace heddle::runtime {
namespace {

struct DecodedInstruction : ZydisDecodedInstruction {
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];

  std::span<const ZydisDecodedOperand> get_operands() const { return {operands, operand_count}; }
  bool is_one_of(std::initializer_list<ZydisMnemonic> mnemonics) const {
    return std::ranges::find(mnemonics, mnemonic) != mnemonics.end();
  }
};

Register to_general_register(ZydisRegister reg) {
  const ZydisRegister enclosing = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, reg);
  const bool is_general = enclosing >= ZYDIS_REGISTER_RAX && enclosing <= ZYDIS_REGISTER_R15;
  return is_general ? static_cast<Register>(enclosing - ZYDIS_REGISTER_RAX) : kNoRegister;
}

Register get_operand_register(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_REGISTER ? to_general_register(operand.reg.value)
                                                     : kNoRegister;
}

bool is_repeated_string(const DecodedInstruction& decoded) {
  return decoded.meta.category == ZYDIS_CATEGORY_STRINGOP &&
         (decoded.attributes &
          (ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPE | ZYDIS_ATTRIB_HAS_REPNE)) != 0;
}

const char* find_unsupported_feature(const DecodedInstruction& decoded) {
  switch (decoded.meta.category) {
    case ZYDIS_CATEGORY_SYSTEM:
    case ZYDIS_CATEGORY_RDRAND:
    case ZYDIS_CATEGORY_RDSEED:
    case ZYDIS_CATEGORY_RDPID:
    case ZYDIS_CATEGORY_RDPRU:
    case ZYDIS_CATEGORY_RDWRFSGS:
    case ZYDIS_CATEGORY_WAITPKG:
    case ZYDIS_CATEGORY_PKU:
    case ZYDIS_CATEGORY_AMX_TILE:
    case ZYDIS_CATEGORY_CLZERO:
    case ZYDIS_CATEGORY_INTERRUPT:
      return ZydisMnemonicGetString(decoded.mnemonic);
    case ZYDIS_CATEGORY_COND_BR:  // Only jcc has its condition in the opcode.
      return decoded.opcode < 0x90 ? nullptr : ZydisMnemonicGetString(decoded.mnemonic);
    case ZYDIS_CATEGORY_RET:
      return decoded.opcode == 0xc3 ? nullptr : "a return other than a plain near one";
    default:
      break;
  }
  const bool has_memory_destination = decoded.operands[0].type == ZYDIS_OPERAND_TYPE_MEMORY;
  const bool has_register_bit_offset =
      decoded.is_one_of(
          {ZYDIS_MNEMONIC_BT, ZYDIS_MNEMONIC_BTS, ZYDIS_MNEMONIC_BTR, ZYDIS_MNEMONIC_BTC}) &&
      decoded.operands[1].type == ZYDIS_OPERAND_TYPE_REGISTER;
  const bool is_copy_or_fill = (decoded.opcode | 1) == 0xa5 || (decoded.opcode | 1) == 0xab;
  if (decoded.is_one_of({ZYDIS_MNEMONIC_XLAT, ZYDIS_MNEMONIC_ENTER, ZYDIS_MNEMONIC_STD,
                         ZYDIS_MNEMONIC_PUSHFQ, ZYDIS_MNEMONIC_POPFQ, ZYDIS_MNEMONIC_XABORT}) ||
      decoded.meta.branch_type == ZYDIS_BRANCH_TYPE_FAR ||
      (has_memory_destination &&
       (has_register_bit_offset || decoded.mnemonic == ZYDIS_MNEMONIC_POP)) ||
      (is_repeated_string(decoded) && !is_copy_or_fill)) {
    return ZydisMnemonicGetString(decoded.mnemonic);
  }
  for (const ZydisDecodedOperand& operand : decoded.get_operands()) {
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY || operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN ||
        (operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN &&
         operand.mem.base == ZYDIS_REGISTER_RSP)) {
      continue;
    }
    if (operand.mem.type != ZYDIS_MEMOP_TYPE_MEM || operand.size > 8 * kLineSize ||
        operand.mem.segment == ZYDIS_REGISTER_GS || decoded.address_width != 64) {
      return ZydisMnemonicGetString(decoded.mnemonic);
    }
  }
  return nullptr;
}

// Whether the prefix bit that selects r8 to r15 as the base register is set.
bool extends_base_register(const DecodedInstruction& decoded) {
  switch (decoded.encoding) {
    case ZYDIS_INSTRUCTION_ENCODING_LEGACY:
      return (decoded.attributes & ZYDIS_ATTRIB_HAS_REX) != 0 && decoded.raw.rex.B != 0;
    case ZYDIS_INSTRUCTION_ENCODING_VEX:
      return decoded.raw.vex.B == 0;
    case ZYDIS_INSTRUCTION_ENCODING_EVEX:
      return decoded.raw.evex.B == 0;
    default:
      return true;
  }
}

void add_memory_operand(const DecodedInstruction& decoded, const ZydisDecodedOperand& operand,
                        Instruction& instruction) {
  MemoryOperand& result = instruction.operands[instruction.operand_count++];
  result.memory = {to_general_register(operand.mem.base),
                   static_cast<int32_t>(operand.mem.disp.value),
                   to_general_register(operand.mem.index), std::max<uint8_t>(operand.mem.scale, 1)};
  instruction.uses |= to_state(result.memory.base) | to_state(result.memory.index);
  if (operand.mem.base == ZYDIS_REGISTER_RIP) {
    instruction.relative_address = instruction.next + operand.mem.disp.value;
    instruction.modrm_offset = decoded.raw.modrm.offset;
    result.absolute_address = instruction.relative_address;
  } else if (operand.mem.disp.value != result.memory.displacement) {
    result.absolute_address = operand.mem.disp.value;  // movabs has an address of 64 bits.
  }
  const ZydisInstructionCategory category = decoded.meta.category;
  if (operand.mem.type == ZYDIS_MEMOP_TYPE_AGEN || category == ZYDIS_CATEGORY_PREFETCH) return;

  result.size = operand.size / 8;
  result.is_thread_local = operand.mem.segment == ZYDIS_REGISTER_FS;
  result.is_written = (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
  // A conditional or masked write is a read of the old bytes and a write of all.
  result.is_read = (operand.actions & ZYDIS_OPERAND_ACTION_MASK_READ) != 0;
  if (!is_repeated_string(decoded)) {
    result.is_read |= (operand.actions & ZYDIS_OPERAND_ACTION_CONDWRITE) != 0 ||
                      decoded.encoding == ZYDIS_INSTRUCTION_ENCODING_EVEX ||
                      decoded.is_one_of({ZYDIS_MNEMONIC_VMASKMOVPS, ZYDIS_MNEMONIC_VMASKMOVPD,
                                         ZYDIS_MNEMONIC_VPMASKMOVD, ZYDIS_MNEMONIC_VPMASKMOVQ,
                                         ZYDIS_MNEMONIC_MASKMOVQ, ZYDIS_MNEMONIC_MASKMOVDQU,
                                         ZYDIS_MNEMONIC_VMASKMOVDQU});
  }
  const bool is_push = operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN &&
                       result.memory.base == kRsp && result.is_written;
  if (is_push) result.memory.displacement = -result.size;
}

void add_register_operand(const DecodedInstruction& decoded, const ZydisDecodedOperand& operand,
                          Instruction& instruction) {
  const StateSet reg = to_state(get_operand_register(operand));
  // With a zero source, bsf and bsr leave the destination as it was.
  const bool is_overwritten = operand.actions == ZYDIS_OPERAND_ACTION_WRITE && operand.size >= 32 &&
                              !decoded.is_one_of({ZYDIS_MNEMONIC_BSF, ZYDIS_MNEMONIC_BSR,
                                                  ZYDIS_MNEMONIC_RDSSPD, ZYDIS_MNEMONIC_RDSSPQ});
  (is_overwritten ? instruction.kills : instruction.uses) |= reg;
  if ((operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0) instruction.changes |= reg;
}

void add_flags(const DecodedInstruction& decoded, Instruction& instruction) {
  if (decoded.cpu_flags == nullptr) return;
  const ZydisAccessedFlags& flags = *decoded.cpu_flags;
  instruction.uses |= flags_to_state(flags.tested);
  // A shift by zero changes no flag.
  if (decoded.meta.category == ZYDIS_CATEGORY_SHIFT ||
      decoded.meta.category == ZYDIS_CATEGORY_ROTATE) {
    const ZydisDecodedOperand& count = decoded.operands[decoded.operand_count_visible - 1];
    if (count.type != ZYDIS_OPERAND_TYPE_IMMEDIATE ||
        count.imm.value.u % decoded.operand_width == 0) {
      return;
    }
  }
  instruction.kills |= flags_to_state(flags.modified | flags.set_0 | flags.set_1 | flags.undefined);
}

void add_control_flow(const DecodedInstruction& decoded, Instruction& instruction) {
  const ZydisDecodedOperand& operand = decoded.operands[0];
  const bool is_direct = operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
  switch (decoded.meta.category) {
    case ZYDIS_CATEGORY_COND_BR:
      instruction.flow = Flow::kBranch;
      instruction.condition = decoded.opcode & 0xf;
      break;
    case ZYDIS_CATEGORY_UNCOND_BR:
      instruction.flow = is_direct ? Flow::kJump : Flow::kIndirectJump;
      break;
    // The ABI preserves no status flag across a call or a return.
    case ZYDIS_CATEGORY_CALL:
      instruction.flow = is_direct ? Flow::kCall : Flow::kIndirectCall;
      instruction.kills |= kAllFlags | kReturnSlot;
      instruction.uses &= ~kReturnSlot;
      break;
    case ZYDIS_CATEGORY_RET:
      instruction.flow = Flow::kReturn;
      instruction.kills |= kAllFlags;
      return;
    case ZYDIS_CATEGORY_SYSCALL:
      instruction.flow = Flow::kSystemCall;
      instruction.target = to_address(heddle_system_call_entry);
      instruction.uses = kAllState;
      return;
    default:
      if (is_repeated_string(decoded)) instruction.flow = Flow::kRepeatedString;
      return;
  }
  if (is_direct) instruction.target = instruction.next + operand.imm.value.s;
  instruction.source = get_operand_register(operand);
}

bool has_only_integer_state(const DecodedInstruction& decoded) {
  constexpr std::array kCategories{
      ZYDIS_CATEGORY_BINARY,   ZYDIS_CATEGORY_LOGICAL, ZYDIS_CATEGORY_SHIFT, ZYDIS_CATEGORY_ROTATE,
      ZYDIS_CATEGORY_DATAXFER, ZYDIS_CATEGORY_CONVERT, ZYDIS_CATEGORY_CMOV,  ZYDIS_CATEGORY_SETCC,
      ZYDIS_CATEGORY_PUSH,     ZYDIS_CATEGORY_POP};
  const auto is_general = [](const ZydisDecodedOperand& operand) {
    return operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE ||
           operand.type == ZYDIS_OPERAND_TYPE_MEMORY ||
           get_operand_register(operand) != kNoRegister ||
           (operand.type == ZYDIS_OPERAND_TYPE_REGISTER &&
            operand.reg.value == ZYDIS_REGISTER_RFLAGS);
  };
  return decoded.is_one_of({ZYDIS_MNEMONIC_LEA, ZYDIS_MNEMONIC_NOP, ZYDIS_MNEMONIC_ENDBR64,
                            ZYDIS_MNEMONIC_BT, ZYDIS_MNEMONIC_BTS}) ||
         (std::ranges::count(kCategories, decoded.meta.category) != 0 &&
          std::ranges::all_of(decoded.get_operands(), is_general));
}

bool is_pure(const DecodedInstruction& decoded) {
  return decoded.mnemonic == ZYDIS_MNEMONIC_LEA ||
         (has_only_integer_state(decoded) &&
          (decoded.cpu_flags == nullptr || decoded.cpu_flags->tested == 0) &&
          std::ranges::count(decoded.get_operands(), ZYDIS_OPERAND_TYPE_MEMORY,
                             &ZydisDecodedOperand::type) == 0);
}

// For the instructions with 64-bit operands that have at most one visible operand.
void add_unary_operation(const DecodedInstruction& decoded, Instruction& instruction) {
  const Register reg = get_operand_register(decoded.operands[0]);
  if (decoded.operand_width != 64 || reg == kRsp) return;
  if (decoded.is_one_of({ZYDIS_MNEMONIC_PUSH, ZYDIS_MNEMONIC_CALL})) {
    instruction.stack_adjustment = -8;
  } else if (decoded.is_one_of({ZYDIS_MNEMONIC_POP, ZYDIS_MNEMONIC_RET})) {
    instruction.stack_adjustment = 8;
  }
  if (reg == kNoRegister) return;
  if (decoded.is_one_of({ZYDIS_MNEMONIC_PUSH, ZYDIS_MNEMONIC_POP})) {
    instruction.value_operation = ValueOperation::kMove;
    (decoded.mnemonic == ZYDIS_MNEMONIC_PUSH ? instruction.source : instruction.destination) = reg;
  } else if (decoded.is_one_of({ZYDIS_MNEMONIC_INC, ZYDIS_MNEMONIC_DEC})) {
    instruction.value_operation =
        decoded.mnemonic == ZYDIS_MNEMONIC_INC ? ValueOperation::kAdd : ValueOperation::kSubtract;
    instruction.destination = reg;
    instruction.immediate = 1;
  }
}

void add_value_operation(const DecodedInstruction& decoded, Instruction& instruction) {
  instruction.is_pure = is_pure(decoded);
  if (decoded.operand_count_visible < 2) return add_unary_operation(decoded, instruction);
  if (decoded.operand_count_visible != 2) return;
  const ZydisDecodedOperand& destination = decoded.operands[0];
  const ZydisDecodedOperand& source = decoded.operands[1];
  instruction.destination = get_operand_register(destination);
  instruction.source = get_operand_register(source);
  const bool is_immediate = source.type == ZYDIS_OPERAND_TYPE_IMMEDIATE;
  if (is_immediate) instruction.immediate = source.imm.value.u;
  const bool is_source_register = source.type == ZYDIS_OPERAND_TYPE_REGISTER;
  if (is_source_register && (instruction.source == kNoRegister || source.size == 8)) return;

  if (decoded.mnemonic == ZYDIS_MNEMONIC_XOR && is_source_register && destination.size >= 32 &&
      instruction.destination == instruction.source) {
    instruction.uses = 0;
    instruction.kills |= to_state(instruction.destination);
    instruction.value_operation = ValueOperation::kMove;
    instruction.source = kNoRegister;
    return;
  }
  const bool is_move = decoded.is_one_of(
      {ZYDIS_MNEMONIC_MOV, ZYDIS_MNEMONIC_MOVZX, ZYDIS_MNEMONIC_MOVSX, ZYDIS_MNEMONIC_MOVSXD});
  if (is_move && !is_immediate && source.size < 64 && destination.size >= 32 &&
      instruction.destination != kNoRegister) {
    instruction.value_operation = ValueOperation::kExtend;
    instruction.immediate = decoded.mnemonic << 16 | destination.size << 8 | source.size;
    return;
  }
  if (is_move && is_immediate && destination.size == 32 && instruction.destination != kNoRegister) {
    instruction.value_operation = ValueOperation::kMove;
    instruction.immediate &= UINT32_MAX;
    return;
  }
  if (destination.size != 64 || decoded.address_width != 64) return;
  static constexpr std::pair<ZydisMnemonic, ValueOperation> kOperations[] = {
      {ZYDIS_MNEMONIC_MOV, ValueOperation::kMove},
      {ZYDIS_MNEMONIC_ADD, ValueOperation::kAdd},
      {ZYDIS_MNEMONIC_SUB, ValueOperation::kSubtract},
      {ZYDIS_MNEMONIC_SHL, ValueOperation::kShift},
      {ZYDIS_MNEMONIC_LEA, ValueOperation::kLoadAddress}};
  for (const auto& [mnemonic, operation] : kOperations) {
    if (decoded.mnemonic == mnemonic) instruction.value_operation = operation;
  }
}

}  // namespace

Instruction make_unsupported(uint64_t address, const char* feature) {
  return {.address = address, .flow = Flow::kUnsupported, .unsupported_feature = feature};
}

Instruction decode_instruction(uint64_t address) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  DecodedInstruction decoded;
  if (ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, to_pointer(address),
                                         ZYDIS_MAX_INSTRUCTION_LENGTH, &decoded,
                                         decoded.operands))) {
    return make_unsupported(address, "an invalid instruction");
  }
  Instruction instruction{.address = address, .next = address + decoded.length};
  instruction.has_only_integer_state = has_only_integer_state(decoded);
  if (decoded.mnemonic == ZYDIS_MNEMONIC_NOP) return instruction;
  // The signal handler may emulate these; see virtual_cpu.h.
  if (decoded.is_one_of({ZYDIS_MNEMONIC_UD1, ZYDIS_MNEMONIC_UD2})) {
    instruction.uses = kAllState;
    instruction.changes = kAllState & ~to_state(kRsp);
    return instruction;
  }
  if (decoded.is_one_of({ZYDIS_MNEMONIC_RDTSC, ZYDIS_MNEMONIC_RDTSCP})) {
    instruction.flow = Flow::kSystemCall;
    instruction.target = to_address(decoded.mnemonic == ZYDIS_MNEMONIC_RDTSC ? heddle_rdtsc_entry
                                                                             : heddle_rdtscp_entry);
    instruction.uses = kAllState;
    return instruction;
  }
  if (const char* feature = find_unsupported_feature(decoded))
    return make_unsupported(address, feature);

  for (const ZydisDecodedOperand& operand : decoded.get_operands()) {
    if (operand.type == ZYDIS_OPERAND_TYPE_MEMORY)
      add_memory_operand(decoded, operand, instruction);
    if (operand.type == ZYDIS_OPERAND_TYPE_REGISTER)
      add_register_operand(decoded, operand, instruction);
  }
  if (instruction.relative_address != 0 && extends_base_register(decoded)) {
    return make_unsupported(address, "a rip-relative operand with a redundant prefix");
  }
  if ((instruction.changes & to_state(kRsp)) != 0) instruction.uses |= kReturnSlot;
  instruction.stores_x87_pointers = decoded.mnemonic == ZYDIS_MNEMONIC_FNSTENV;
  add_flags(decoded, instruction);
  add_value_operation(decoded, instruction);
  add_control_flow(decoded, instruction);
  return instruction;
}

}  // namespace heddle::runtime
