#include "program/instruction_scan.h"

#include <Zydis/Zydis.h>

#include <array>

namespace heddle {
namespace {

// Whether `code` starts with "lock or" or "lock add" of 0 to an address relative to rsp.
bool is_stack_fence(const ZydisDecoder& decoder, std::string_view code) {
  ZydisDecodedInstruction instruction;
  std::array<ZydisDecodedOperand, ZYDIS_MAX_OPERAND_COUNT> operands{};
  ZydisDecoderDecodeFull(&decoder, code.data(), code.size(), &instruction, operands.data());
  return (instruction.mnemonic == ZYDIS_MNEMONIC_OR ||
          instruction.mnemonic == ZYDIS_MNEMONIC_ADD) &&
         operands[0].mem.base == ZYDIS_REGISTER_RSP &&
         operands[1].type == ZYDIS_OPERAND_TYPE_IMMEDIATE && operands[1].imm.value.u == 0;
}

bool is_memory_exchange(const ZydisDecodedInstruction& instruction) {
  constexpr int kRegisterMode = 3;
  return instruction.mnemonic == ZYDIS_MNEMONIC_XCHG &&
         (instruction.attributes & ZYDIS_ATTRIB_HAS_MODRM) != 0 &&
         instruction.raw.modrm.mod != kRegisterMode;
}

}  // namespace

std::vector<AtomicInstruction> find_atomic_instructions(std::string_view code) {
  // No match starts after the last lock prefix or xchg opcode.
  const size_t last_candidate = code.find_last_of("\xf0\x86\x87");
  if (last_candidate == std::string_view::npos) return {};

  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  std::vector<AtomicInstruction> matches;
  for (size_t offset = 0; offset <= last_candidate;) {
    const std::string_view rest = code.substr(offset);
    ZydisDecodedInstruction instruction;
    if (!ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(&decoder, nullptr, rest.data(), rest.size(),
                                                    &instruction))) {
      ++offset;
      continue;
    }
    if (is_memory_exchange(instruction)) {
      matches.push_back({offset, "xchg"});
    } else if ((instruction.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 &&
               !is_stack_fence(decoder, rest)) {
      matches.push_back(
          {offset, std::string("lock ") + ZydisMnemonicGetString(instruction.mnemonic)});
    }
    offset += instruction.length;
  }
  return matches;
}

}  // namespace heddle
