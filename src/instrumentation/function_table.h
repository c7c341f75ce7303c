// The compiler plugins list the functions that they instrument, as 64-bit hashes in a section that
// is not loaded. The linker concatenates the lists.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace heddle::instrumentation {

inline constexpr std::string_view kFunctionTableSection = ".heddle_functions";

// FNV-1a, without a suffix such as ".cold", which marks a part or a clone of the function.
inline uint64_t hash_function_name(std::string_view symbol_name) {
  uint64_t hash = 0xcbf29ce484222325;
  for (const unsigned char byte : symbol_name.substr(0, symbol_name.find('.'))) {
    hash = (hash ^ byte) * 0x100000001b3;
  }
  return hash;
}

// Returns assembler directives. The entry 0 keeps the section of an object without functions.
inline std::string format_function_table(const std::vector<std::string_view>& symbol_names) {
  std::string text = ".pushsection " + std::string(kFunctionTableSection) + ",\"\"\n.quad 0\n";
  for (const std::string_view name : symbol_names) {
    text += ".quad " + std::to_string(hash_function_name(name)) + "\n";
  }
  return text + ".popsection\n";
}

}  // namespace heddle::instrumentation
