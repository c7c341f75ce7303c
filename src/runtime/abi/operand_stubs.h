// Stubs that check the operands of a library function and then jump to it. Unlike a wrapper, they
// leave no frame, so the function may return twice, be variadic, or inspect its caller.
#pragma once

#define HEDDLE_OPERAND_STUB_COUNT 256
#define HEDDLE_OPERAND_STUB_SIZE 16

#ifndef __ASSEMBLER__
#include <array>
#include <cstdint>

namespace heddle::runtime {

using IntegerArguments = std::array<uint64_t, 6>;

#pragma GCC visibility push(hidden)
extern "C" {
extern const char heddle_operand_stubs[HEDDLE_OPERAND_STUB_COUNT][HEDDLE_OPERAND_STUB_SIZE];
// Each stub calls this, and jumps to the result with `arguments`. It preserves rax and xmm0.
uint64_t heddle_check_operands(IntegerArguments& arguments, uint64_t stub_index);
}
#pragma GCC visibility pop

}  // namespace heddle::runtime
#endif
