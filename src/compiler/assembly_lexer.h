// Splits the template of an inline assembly statement into its directives and instructions. No
// assembler's parser applies, because the operands are not yet substituted.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace heddle::compiler {

struct TemplateSyntax {
  // The character that starts a reference to an operand.
  enum Escape : char { kGcc = '%', kLlvm = '$' };

  Escape escape = kGcc;
  bool is_intel = false;  // Selects the second alternative of {AT&T|Intel}.
};

// All text is in lower case, without comments and string literals.
struct AssemblyLine {
  size_t offset = 0;     // In the template: after the labels, before the instruction's prefixes.
  std::string mnemonic;  // Or the name of a directive.
  std::string operands;
  std::vector<size_t> operand_indexes;  // Of the statement's operands that `operands` refers to.
  bool has_address_modifier = false;    // As in %a1, which prints a register as a memory operand.
  bool has_lock_prefix = false;
  bool has_label_after_prefix = false;
};

std::vector<AssemblyLine> split_assembly_template(std::string_view text, TemplateSyntax syntax);

}  // namespace heddle::compiler
