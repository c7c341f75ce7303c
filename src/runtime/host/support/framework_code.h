// Tells the start and end of a test framework from the code of its cases, by the program's symbols.
#pragma once

#include "runtime_api/messages.h"

namespace heddle::runtime {

// Call it before the program runs, if the program may contain a framework.
void read_framework_symbols();

// False if the program has no framework, or no symbols for it.
bool has_framework_code();

// Whether the main thread is in a framework's own start or end: up to the framework's outermost
// entry function, `stack` has only that framework's and the standard libraries' functions, and none
// that runs a case. The exit from main counts too.
bool is_framework_stack(const runtime_api::Stack& stack);

// Whether the innermost frame of `stack` outside the standard libraries is a framework's.
bool is_called_by_framework(const runtime_api::Stack& stack);

// Whether a framework uses its own temporary file in `stack`, as for the output of a death test.
bool is_capturing_output(const runtime_api::Stack& stack);

}  // namespace heddle::runtime
