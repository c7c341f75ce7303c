// Instruments the template of an inline assembly statement, as instrumentation/markers.h shows.
//
// The text only suggests which instructions access memory. The runtime ignores a hook before an
// instruction that does not, and the scan at submission refuses an access that has no hook.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "compiler/assembly_lexer.h"

namespace heddle::compiler {

struct AssemblyStatement {
  std::string_view text;
  TemplateSyntax syntax;
  std::vector<std::string_view> constraints;  // By operand index.
  bool is_volatile = false;
  bool may_use_avx512 = false;  // In the enclosing function.
};

// Returns the assembler directive for the marker with the MarkerKind flags `kind`.
std::string format_marker(int kind);

// Returns the new template, or nothing for a statement without instructions and directives.
std::optional<std::string> rewrite_assembly_template(const AssemblyStatement& statement);

// Whether the plugin must check the object behind the operand `index`, as for an assignment: the
// compiler may copy it to or from a register outside the template.
bool needs_operand_check(const AssemblyStatement& statement, size_t index);

}  // namespace heddle::compiler
