#pragma once

#include <string>
#include <vector>

namespace heddle {

using TextTable = std::vector<std::vector<std::string>>;

// Returns a line per row, with the cells escaped for a terminal and left-aligned in columns.
std::string format_text_table(TextTable rows);

}  // namespace heddle
