// The accesses that a format string of printf or scanf implies. Character is char or wchar_t.
#pragma once

#include <cstdarg>

namespace heddle::runtime {

// Checks `format` and the operands of %s and %n. Leaves `arguments` unchanged.
template <typename Character>
void check_print_arguments(const Character* format, va_list arguments);

// Checks `format` and the operands that a call with the result `assigned_count` has written.
// `arguments` must be a copy from before the call.
template <typename Character>
void check_scan_arguments(const Character* format, va_list arguments, int assigned_count);

}  // namespace heddle::runtime
