// Checks the operands of those functions of the C and C++ libraries that can be neither wrapped by
// name nor interpreted.
#pragma once

namespace heddle::runtime {

// Call once, before the program runs.
void install_operand_checks();

}  // namespace heddle::runtime
