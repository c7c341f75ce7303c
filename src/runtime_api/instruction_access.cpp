#include "runtime_api/instruction_access.h"

#include <Zydis/Zydis.h>

#include <algorithm>
#include <optional>
#include <span>

namespace heddle::instrumentation {
namespace {

using runtime_api::OperationKind;

bool has_mnemonic(const ZydisDecodedInstruction& instruction,
                  std::initializer_list<ZydisMnemonic> mnemonics) {
  return std::ranges::find(mnemonics, instruction.mnemonic) != mnemonics.end();
}

uint8_t get_register_number(ZydisRegister name) {
  if (name == ZYDIS_REGISTER_RIP) return kRipNumber;
  if (name >= ZYDIS_REGISTER_AH && name <= ZYDIS_REGISTER_BH) {
    return kAhNumber + (name - ZYDIS_REGISTER_AH);
  }
  const ZydisRegister full = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, name);
  if (full < ZYDIS_REGISTER_RAX || full > ZYDIS_REGISTER_R15) return kNoRegisterNumber;
  return full - ZYDIS_REGISTER_RAX;
}

bool accesses_no_data(const ZydisDecodedInstruction& instruction) {
  return instruction.meta.category == ZYDIS_CATEGORY_PREFETCH ||
         has_mnemonic(instruction,
                      {ZYDIS_MNEMONIC_NOP, ZYDIS_MNEMONIC_JMP, ZYDIS_MNEMONIC_CALL,
                       ZYDIS_MNEMONIC_CLFLUSH, ZYDIS_MNEMONIC_CLFLUSHOPT, ZYDIS_MNEMONIC_CLWB,
                       ZYDIS_MNEMONIC_CLDEMOTE, ZYDIS_MNEMONIC_UD0, ZYDIS_MNEMONIC_UD1});
}

bool is_data_operand(const ZydisDecodedOperand& operand) {
  return operand.type == ZYDIS_OPERAND_TYPE_MEMORY && operand.mem.type != ZYDIS_MEMOP_TYPE_AGEN &&
         (operand.visibility != ZYDIS_OPERAND_VISIBILITY_HIDDEN ||
          operand.mem.base != ZYDIS_REGISTER_RSP);
}

// Whether the general registers determine the accessed bytes.
bool has_simple_extent(const ZydisDecodedInstruction& instruction,
                       const ZydisDecodedOperand& memory) {
  const bool is_masked =
      instruction.avx.mask.reg > ZYDIS_REGISTER_K0 ||
      std::string_view(ZydisMnemonicGetString(instruction.mnemonic)).find("maskmov") !=
          std::string_view::npos;
  return !is_masked && memory.mem.type == ZYDIS_MEMOP_TYPE_MEM && memory.size != 0 &&
         memory.mem.segment != ZYDIS_REGISTER_GS && instruction.address_width == 64 &&
         instruction.meta.category != ZYDIS_CATEGORY_AMX_TILE &&
         instruction.mnemonic != ZYDIS_MNEMONIC_XLAT;
}

std::optional<OperationKind> find_update_operation(ZydisMnemonic mnemonic) {
  switch (mnemonic) {
    case ZYDIS_MNEMONIC_XCHG:
      return OperationKind::kAtomicExchange;
    case ZYDIS_MNEMONIC_CMPXCHG:
    case ZYDIS_MNEMONIC_CMPXCHG8B:
    case ZYDIS_MNEMONIC_CMPXCHG16B:
      return OperationKind::kAtomicCompareExchange;
    case ZYDIS_MNEMONIC_ADD:
    case ZYDIS_MNEMONIC_XADD:
    case ZYDIS_MNEMONIC_INC:
      return OperationKind::kAtomicAdd;
    case ZYDIS_MNEMONIC_SUB:
    case ZYDIS_MNEMONIC_DEC:
      return OperationKind::kAtomicSubtract;
    case ZYDIS_MNEMONIC_AND:
    case ZYDIS_MNEMONIC_BTR:
      return OperationKind::kAtomicAnd;
    case ZYDIS_MNEMONIC_OR:
    case ZYDIS_MNEMONIC_BTS:
      return OperationKind::kAtomicOr;
    case ZYDIS_MNEMONIC_XOR:
    case ZYDIS_MNEMONIC_BTC:
    case ZYDIS_MNEMONIC_NOT:
      return OperationKind::kAtomicXor;
    default:
      return std::nullopt;
  }
}

AccessForm classify_access(const ZydisDecodedInstruction& instruction,
                           const ZydisDecodedOperand& memory, bool has_single_access) {
  constexpr uint8_t kMoveStringOpcode = 0xa5;
  constexpr uint8_t kStoreStringOpcode = 0xab;
  if (!has_simple_extent(instruction, memory)) return AccessForm::kUnsupported;
  if (instruction.meta.category == ZYDIS_CATEGORY_STRINGOP) {
    if ((instruction.opcode | 1) == kMoveStringOpcode) return AccessForm::kStringCopy;
    if ((instruction.opcode | 1) == kStoreStringOpcode) return AccessForm::kStringFill;
  }
  if (!has_single_access) return AccessForm::kUnsupported;
  if ((instruction.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 ||
      instruction.mnemonic == ZYDIS_MNEMONIC_XCHG) {
    if (instruction.mnemonic == ZYDIS_MNEMONIC_NEG) return AccessForm::kLockedNegation;
    return find_update_operation(instruction.mnemonic) ? AccessForm::kLockedUpdate
                                                       : AccessForm::kUnsupported;
  }
  const bool is_write = (memory.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0;
  if (has_mnemonic(instruction, {ZYDIS_MNEMONIC_MOV, ZYDIS_MNEMONIC_MOVZX, ZYDIS_MNEMONIC_MOVSX,
                                 ZYDIS_MNEMONIC_MOVSXD, ZYDIS_MNEMONIC_CMP, ZYDIS_MNEMONIC_TEST,
                                 ZYDIS_MNEMONIC_BT})) {
    return is_write ? AccessForm::kStore : AccessForm::kLoad;
  }
  if (!is_write) return AccessForm::kRead;
  const bool is_word_update =
      (memory.actions & ZYDIS_OPERAND_ACTION_MASK_READ) != 0 && memory.size <= 64;
  return is_word_update ? AccessForm::kUnlockedUpdate : AccessForm::kWrite;
}

void describe_operand(const ZydisDecodedInstruction& instruction,
                      std::span<const ZydisDecodedOperand> operands, InstructionAccess& access) {
  for (const ZydisDecodedOperand& operand : operands.first(instruction.operand_count_visible)) {
    if (operand.type == ZYDIS_OPERAND_TYPE_IMMEDIATE) access.immediate = operand.imm.value.s;
    if (operand.type != ZYDIS_OPERAND_TYPE_REGISTER) continue;
    access.source = get_register_number(operand.reg.value);
    const bool stores_segment_register =
        access.form == AccessForm::kStore && access.source == kNoRegisterNumber;
    if (stores_segment_register) access.form = AccessForm::kWrite;
  }
  if (has_mnemonic(instruction, {ZYDIS_MNEMONIC_INC, ZYDIS_MNEMONIC_DEC})) access.immediate = 1;
  if (instruction.mnemonic == ZYDIS_MNEMONIC_NOT) access.immediate = -1;
  access.is_bit_operation = has_mnemonic(
      instruction, {ZYDIS_MNEMONIC_BT, ZYDIS_MNEMONIC_BTS, ZYDIS_MNEMONIC_BTR, ZYDIS_MNEMONIC_BTC});
  access.uses_register_pairs =
      has_mnemonic(instruction, {ZYDIS_MNEMONIC_CMPXCHG8B, ZYDIS_MNEMONIC_CMPXCHG16B});
}

}  // namespace

InstructionAccess describe_instruction(std::string_view code) {
  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  ZydisDecodedInstruction instruction;
  ZydisDecodedOperand operand_buffer[ZYDIS_MAX_OPERAND_COUNT];
  if (ZYAN_FAILED(ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &instruction,
                                         operand_buffer))) {
    return {};
  }
  // fstcw and its relatives are one line of assembly, with one hook, but start with an fwait.
  if (instruction.mnemonic == ZYDIS_MNEMONIC_FWAIT) {
    InstructionAccess next = describe_instruction(code.substr(instruction.length));
    next.length += instruction.length;
    if (next.form == AccessForm::kWrite && std::string_view(next.mnemonic).starts_with("fns"))
      return next;
  }
  InstructionAccess access{.mnemonic = ZydisMnemonicGetString(instruction.mnemonic),
                           .length = instruction.length};
  const std::span<const ZydisDecodedOperand> operands(operand_buffer, instruction.operand_count);
  const auto memory = std::ranges::find_if(operands, is_data_operand);
  if (memory == operands.end() || accesses_no_data(instruction)) return access;

  access.is_repeated = (instruction.attributes & (ZYDIS_ATTRIB_HAS_REP | ZYDIS_ATTRIB_HAS_REPE |
                                                  ZYDIS_ATTRIB_HAS_REPNE)) != 0;
  const bool has_single_access =
      !access.is_repeated && std::ranges::count_if(operands, is_data_operand) == 1;
  access.form = classify_access(instruction, *memory, has_single_access);
  access.update = find_update_operation(instruction.mnemonic).value_or(OperationKind{});
  access.size = memory->size / 8;
  access.is_thread_local = memory->mem.segment == ZYDIS_REGISTER_FS;
  access.base = get_register_number(memory->mem.base);
  access.index = get_register_number(memory->mem.index);
  access.scale = memory->mem.scale;
  access.displacement = memory->mem.disp.value;
  describe_operand(instruction, operands, access);
  return access;
}

}  // namespace heddle::instrumentation
