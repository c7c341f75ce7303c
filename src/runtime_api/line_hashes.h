// The section in which the compiler plugins describe a program's source files, so that a bug's ID
// can depend on the text of its lines. The linker merges the equal strings of shared headers.
//
// Each file is one null-terminated string: its path, a newline, and kEntrySize characters per line.
// The first of those is kDefinitionMark or a space, and the others are a hash of the line.
#pragma once

#include <cstddef>

namespace heddle::line_hashes {

inline constexpr const char* kSectionName = ".heddle_line_hashes";
inline constexpr size_t kEntrySize = 5;
// The line is not indented, and so probably starts a function, a test case or a class.
inline constexpr char kDefinitionMark = '^';

}  // namespace heddle::line_hashes
