#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

namespace heddle {

struct AtomicInstruction {
  size_t offset = 0;
  std::string mnemonic;  // Such as "lock xadd" or "xchg".

  bool operator==(const AtomicInstruction&) const = default;
};

// Decodes the x86-64 machine code `code` and returns its atomic read-modify-write instructions.
// Instrumented code has none, since it calls the runtime instead. A locked operation that leaves a
// stack slot unchanged is a fence, and is omitted.
std::vector<AtomicInstruction> find_atomic_instructions(std::string_view code);

}  // namespace heddle
