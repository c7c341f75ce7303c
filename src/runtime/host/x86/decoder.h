#pragma once

#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

// An instruction is supported only if its result depends on nothing but registers and on the
// memory operands that are listed, and it writes no other memory.
Instruction decode_instruction(uint64_t address);

Instruction make_unsupported(uint64_t address, const char* feature);

}  // namespace heddle::runtime
