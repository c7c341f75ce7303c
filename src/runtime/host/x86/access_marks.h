// The marks that translated code sets for one instruction.
#pragma once

#include "runtime/host/shadow/marks.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

// Calls visit(operand, marks, bit) for each access. `bit` is a power of 2 that differs between the
// calls. Reads come first, since the operands of one instruction may overlap.
void for_each_access(const Instruction& instruction, auto visit) {
  if (instruction.flow == Flow::kCallback) {
    const AccessCallback& callback = *instruction.callback;
    return visit(MemoryOperand{.memory = {kRdi}, .size = static_cast<uint8_t>(callback.size)},
                 static_cast<uint8_t>(callback.mark), uint8_t{1});
  }
  if (instruction.flow == Flow::kRepeatedString) return;  // The host marks its operands.
  uint8_t bit = 1;
  for (const bool is_write : {false, true}) {
    for (const MemoryOperand& operand : instruction.get_operands()) {
      if (operand.size == 0 || !(is_write ? operand.is_written : operand.is_read)) continue;
      const uint8_t marks =
          is_write ? get_write_marks(instruction.address) : get_read_marks(instruction.address);
      if (marks != 0) visit(operand, static_cast<uint8_t>(is_write ? marks : marks | kInput), bit);
      bit <<= 1;
    }
  }
}

}  // namespace heddle::runtime
