#pragma once

#include <string>
#include <string_view>

namespace heddle::compiler {

// Follows the macro NDEBUG through one translation unit, and builds its records for the section of
// execution/program/assertion_modes.h. include/features.h writes such records too, since a plugin
// sees no macros in a file that was preprocessed separately.
class AssertionRecords {
 public:
  // For each #define and #undef, in order, those of the command line included.
  void record_macro(std::string_view name, bool is_defined);
  std::string format_assembly(std::string_view unit_path) const;

 private:
  bool is_ndebug_defined_ = false;
  bool was_ndebug_defined_ = false;
};

}  // namespace heddle::compiler
