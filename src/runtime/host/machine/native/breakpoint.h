// One breakpoint in the program's native code. The guest cannot observe it, since the handler runs
// on the signal stack, in the middle of a segment.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace heddle::runtime {

// Calls `handler` when the program first enters the function `symbol_name`, if it has one.
void set_breakpoint(std::string_view symbol_name, std::function<void()> handler);

// `instruction` is the instruction pointer of a SIGTRAP. If that is the breakpoint's, this removes
// the breakpoint, calls its handler, moves `instruction` back and returns true.
bool handle_breakpoint(uint64_t& instruction);

}  // namespace heddle::runtime
