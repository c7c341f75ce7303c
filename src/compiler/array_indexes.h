// What both plugins need to check array indexes. They check an index where the element is accessed,
// so forming a pointer past the end is no finding. They do so before any optimization, which could
// turn valid pointer arithmetic into an array index, and which removes the checks that cannot fail.
//
// Passing an element by reference counts as an access, and so does returning it by reference. But
// `&ring[size]` is a common way to form an end pointer. So if the index is a parameter of an
// accessor with one return statement, whose definition all callers see, they check it where they
// access the result. If such an accessor computes the address from its parameters in another way,
// nothing is checked.
//
// Pointer arithmetic and the functions of libc access a range of bytes. If its start is computed
// from an array's address in the same function, the index of its last byte is checked, or of its
// first byte if that precedes the array. An empty range has the index 0. A constant range is not
// checked: the compilers warn about it, and some programs copy adjacent members that way.
#pragma once

#include <cstdint>
#include <string_view>

namespace heddle::compiler {

// The runtime's function. Its parameters are the index and the length.
inline constexpr const char* kReportIndexFunction = "__heddle_report_index";

// A variable that is an array, or ends with one, is followed by a red zone of this size.
inline constexpr uint64_t kRedZoneSize = 64;
// PTHREAD_STACK_MIN. The runtime compares a larger local array with the size of its stack.
inline constexpr uint64_t kMinStackSize = 16384;
// The priority of the constructor that reports the red zones of a unit's global variables.
inline constexpr int kRedZoneConstructorPriority = 99;

// A parameter that an accessor uses as an index into an array of `length` elements.
struct IndexParameter {
  unsigned position;
  uint64_t length;
};

// Whether `name`, which may be mangled, is that of a function such as std::addressof.
inline bool takes_address_only(std::string_view name) {
  return name.find("addressof") != std::string_view::npos;
}

struct MemoryFunction {
  std::string_view name;
  unsigned argument_count;  // The last argument is the size, or a string of that size.
  unsigned operand_count;   // The function accesses that size at each of its first arguments.

  // Programs clear adjacent members with one call.
  bool may_span_members() const { return name == "memset"; }
};

// Returns null for any other function than memcpy and its relatives.
const MemoryFunction* find_memory_function(std::string_view name, unsigned argument_count);

// Returns N if `symbol` is std::array<T, N>::operator[], and 0 otherwise.
uint64_t parse_standard_array_length(std::string_view symbol);

}  // namespace heddle::compiler
