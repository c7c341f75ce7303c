#include "execution/program/instruction_scan.h"

#include <Zydis/Zydis.h>

#include <array>

#include "runtime_api/instruction_access.h"
#include "runtime_api/markers.h"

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

// Returns the MarkerKind of the marker that ends at `offset`, or 0.
int get_preceding_marker(std::string_view code, size_t offset) {
  using instrumentation::kMarkerPrefix;
  return offset != 0 && code.substr(0, offset - 1).ends_with(kMarkerPrefix) ? code[offset - 1] : 0;
}

}  // namespace

std::vector<MatchedInstruction> find_atomic_instructions(std::string_view code) {
  // No match starts after the last lock prefix or xchg opcode.
  const size_t last_candidate = code.find_last_of("\xf0\x86\x87");
  if (last_candidate == std::string_view::npos) return {};

  ZydisDecoder decoder;
  ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
  std::vector<MatchedInstruction> matches;
  for (size_t offset = 0; offset <= last_candidate;) {
    const std::string_view rest = code.substr(offset);
    ZydisDecodedInstruction instruction;
    if (!ZYAN_SUCCESS(ZydisDecoderDecodeInstruction(&decoder, nullptr, rest.data(), rest.size(),
                                                    &instruction))) {
      ++offset;
      continue;
    }
    const bool has_hook = (get_preceding_marker(code, offset) & instrumentation::kHooked) != 0;
    if (!has_hook && is_memory_exchange(instruction)) {
      matches.push_back({offset, "xchg"});
    } else if (!has_hook && (instruction.attributes & ZYDIS_ATTRIB_HAS_LOCK) != 0 &&
               !is_stack_fence(decoder, rest)) {
      matches.push_back(
          {offset, std::string("lock ") + ZydisMnemonicGetString(instruction.mnemonic)});
    }
    offset += instruction.length;
  }
  return matches;
}

std::vector<MatchedInstruction> find_unchecked_accesses(std::string_view code) {
  using namespace instrumentation;
  std::vector<MatchedInstruction> matches;
  for (size_t offset = 0; offset < code.size();) {
    const InstructionAccess access = describe_instruction(code.substr(offset));
    const int marker = get_preceding_marker(code, offset);
    const bool is_unchecked = (marker & kHooked) != 0
                                  ? access.form == AccessForm::kUnsupported
                                  : access.form != AccessForm::kNone && marker != kChecked &&
                                        access.base != kRspNumber && !access.is_thread_local;
    if (is_unchecked) matches.push_back({offset, access.mnemonic});
    offset += access.length;
  }
  return matches;
}

std::vector<std::string_view> list_assembly_statements(std::string_view code) {
  using namespace instrumentation;
  std::vector<std::string_view> statements;
  size_t end = 0;
  for (size_t begin = 0;
       (begin = code.find(encode_marker(kBegin), end)) != std::string_view::npos;) {
    end = code.find(encode_marker(kEnd), begin);
    statements.push_back(code.substr(begin, end - begin));
  }
  return statements;
}

}  // namespace heddle
