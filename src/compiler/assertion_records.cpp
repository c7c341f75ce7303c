#include "compiler/assertion_records.h"

namespace heddle::compiler {

void AssertionRecords::record_macro(std::string_view name, bool is_defined) {
  if (name != "NDEBUG") return;
  is_ndebug_defined_ = is_defined;
  was_ndebug_defined_ |= is_defined;
}

std::string AssertionRecords::format_assembly(std::string_view unit_path) const {
  std::string text = "\t.pushsection .heddle_assertion_modes,\"\",@progbits\n";
  const auto append_record = [&](char mode) {
    text += "\t.byte ";
    for (const unsigned char byte : mode + std::string(unit_path)) {
      text += std::to_string(byte) + ",";
    }
    text += "0\n";
  };
  if (was_ndebug_defined_) append_record('-');
  if (!is_ndebug_defined_) append_record('+');
  return text + "\t.popsection\n";
}

}  // namespace heddle::compiler
