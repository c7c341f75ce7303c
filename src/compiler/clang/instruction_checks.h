#pragma once

namespace llvm {
class Instruction;
}

namespace heddle::compiler {

// Instruments what LLVM's ThreadSanitizer pass omits in `instruction`: inline assembly, vector
// intrinsics, arguments passed by value in memory, and accesses of other sizes than 1, 2, 4, 8 and
// 16 bytes.
void instrument_instruction(llvm::Instruction& instruction);

}  // namespace heddle::compiler
