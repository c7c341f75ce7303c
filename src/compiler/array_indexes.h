// What both plugins need to check array indexes. They check an index where the element is accessed,
// so forming a pointer past the end is no finding. They do so before any optimization, which could
// turn valid pointer arithmetic into an array index, and which removes the checks that cannot fail.
#pragma once

#include <cstdint>
#include <string_view>

namespace heddle::compiler {

// The runtime's function. Its parameters are the index and the length.
inline constexpr const char* kReportIndexFunction = "__heddle_report_index";

// Returns N if `symbol` is std::array<T, N>::operator[], and 0 otherwise.
uint64_t parse_standard_array_length(std::string_view symbol);

}  // namespace heddle::compiler
