#include "runtime/host/x86/loops/interleaved_loop.h"

#include <bit>
#include <utility>

#include "runtime/host/x86/loops/loop_instruction.h"

namespace heddle::runtime {
namespace {

// Returns `accumulator` and the registers that are computed from it.
StateSet find_lane_registers(std::span<const LoopInstruction> body, Register accumulator) {
  StateSet registers = to_state(accumulator);
  for (StateSet previous = 0; std::exchange(previous, registers) != registers;) {
    for (const LoopInstruction& instruction : body) {
      const Instruction& summary = *instruction.summary;
      if (summary.flow == Flow::kNext && ((summary.uses | summary.changes) & registers) != 0) {
        registers |= summary.changes & UINT16_MAX;
      }
    }
  }
  return registers;
}

// Appends `instruction` with other registers to `code`. Returns false if that is not possible.
bool append_renamed(const LoopInstruction& instruction, std::span<const Register> registers,
                    std::vector<uint8_t>& code) {
  bool is_valid = true;
  const auto rename_register = [&](ZydisRegister& name) {
    const Register reg = find_general_register(name);
    if (reg == kNoRegister || registers[reg] == reg) return;
    const ZydisRegisterClass kind = ZydisRegisterGetClass(name);
    is_valid &= kind == ZYDIS_REGCLASS_GPR32 || kind == ZYDIS_REGCLASS_GPR64;
    name = ZydisRegisterEncode(kind, registers[reg]);
  };
  for (size_t index = 0; index < instruction.operand_count; ++index) {
    const ZydisDecodedOperand& operand = instruction.operands[index];
    is_valid &=
        operand.visibility != ZYDIS_OPERAND_VISIBILITY_HIDDEN ||
        (operand.type == ZYDIS_OPERAND_TYPE_REGISTER && operand.reg.value == ZYDIS_REGISTER_RFLAGS);
  }
  ZydisEncoderRequest request;
  if (!ZYAN_SUCCESS(ZydisEncoderDecodedInstructionToEncoderRequest(
          &instruction, instruction.operands, instruction.operand_count_visible, &request))) {
    return false;
  }
  for (ZydisEncoderOperand& operand : std::span(request.operands, request.operand_count)) {
    for (ZydisRegister* name : {&operand.reg.value, &operand.mem.base, &operand.mem.index}) {
      rename_register(*name);
    }
  }
  std::array<uint8_t, ZYDIS_MAX_INSTRUCTION_LENGTH> bytes{};
  ZyanUSize length = bytes.size();
  if (!is_valid || !ZYAN_SUCCESS(ZydisEncoderEncodeInstruction(&request, bytes.data(), &length))) {
    return false;
  }
  code.insert(code.end(), bytes.begin(), bytes.begin() + length);
  return true;
}

}  // namespace

std::optional<InterleavedLoop> interleave_loop(std::span<const LoopInstruction> body,
                                               Register accumulator) {
  const StateSet lane_registers = find_lane_registers(body, accumulator);
  StateSet unused = UINT16_MAX & ~to_state(kRsp);
  for (const LoopInstruction& instruction : body) {
    const Instruction& summary = *instruction.summary;
    if (summary.flow != Flow::kNext) continue;
    if ((summary.uses & kAllFlags) != 0 || summary.relative_address != 0) return std::nullopt;
    unused &= ~(summary.uses | summary.changes);
  }
  InterleavedLoop loop;
  for (size_t lane = 0; lane < loop.registers.size(); ++lane) {
    for (size_t index = 0; index < loop.registers[lane].size(); ++index) {
      const bool is_renamed = lane != 0 && (lane_registers >> index & 1) != 0;
      if (is_renamed && unused == 0) return std::nullopt;
      loop.registers[lane][index] =
          static_cast<Register>(is_renamed ? std::countr_zero(unused) : index);
      if (is_renamed) unused &= unused - 1;
    }
  }
  for (const LoopInstruction& instruction : body) {
    const Instruction& summary = *instruction.summary;
    if (summary.flow != Flow::kNext) continue;
    loop.code.insert(loop.code.end(), to_pointer(summary.address), to_pointer(summary.next));
    if ((summary.changes & lane_registers) == 0) continue;
    for (const auto& registers : std::span(loop.registers).subspan(1)) {
      if (!append_renamed(instruction, registers, loop.code)) return std::nullopt;
    }
  }
  return loop;
}

}  // namespace heddle::runtime
