#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace heddle {

struct MatchedInstruction {
  size_t offset = 0;
  std::string mnemonic;  // Such as "lock xadd" or "xchg".

  bool operator==(const MatchedInstruction&) const = default;
};

// Decodes the x86-64 machine code `code` and returns its atomic read-modify-write instructions.
// Instrumented code calls the runtime instead, or has a hook before them. Those with a hook are
// omitted, as is a locked operation that leaves a stack slot unchanged, which is a fence.
std::vector<MatchedInstruction> find_atomic_instructions(std::string_view code);

// Returns the instructions in `code` that access memory in a way that the runtime does not model.
// Addresses relative to the stack pointer or the thread pointer are taken as private.
std::vector<MatchedInstruction> find_unchecked_accesses(std::string_view code);

// Returns the parts of `code` that the compiler plugins have marked as inline assembly.
std::vector<std::string_view> list_assembly_statements(std::string_view code);

}  // namespace heddle
