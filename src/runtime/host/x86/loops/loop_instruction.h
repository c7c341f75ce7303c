#pragma once

#include <Zydis/Zydis.h>

#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

// An instruction of a reduction loop. Callbacks and branches have only the summary.
struct LoopInstruction : ZydisDecodedInstruction {
  const Instruction* summary;
  ZydisDecodedOperand operands[ZYDIS_MAX_OPERAND_COUNT];
};

inline Register find_general_register(ZydisRegister reg) {
  const ZydisRegister enclosing = ZydisRegisterGetLargestEnclosing(ZYDIS_MACHINE_MODE_LONG_64, reg);
  const bool is_general = enclosing >= ZYDIS_REGISTER_RAX && enclosing <= ZYDIS_REGISTER_R15;
  return is_general ? static_cast<Register>(enclosing - ZYDIS_REGISTER_RAX) : kNoRegister;
}

}  // namespace heddle::runtime
