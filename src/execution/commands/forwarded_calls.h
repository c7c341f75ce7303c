// The system calls of a command that need no code of their own: FileCalls copies their arguments
// to the kernel model, or they fail with a fixed error.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace heddle {

// The letters of `parameters` stand for:
//   n  a number                         f  a descriptor, or AT_FDCWD
//   p  a path, or null                  t  other text
//   i  an input structure, or null      o  an output structure, or null
//   b  an output buffer                 c  its capacity
//   z  a pointer that must be null
struct ForwardedCall {
  uint64_t number;
  std::string_view parameters;
  size_t structure_size = 0;
};

// Returns null if the system call `number` is not forwarded.
const ForwardedCall* find_forwarded_call(uint64_t number);
// Returns the errno of a system call that always fails.
std::optional<int> find_fixed_error(uint64_t number);

}  // namespace heddle
