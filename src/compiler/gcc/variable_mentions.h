#pragma once

#include "compiler/gcc/gcc_headers.h"

namespace heddle::compiler {

bool is_scope_end(const gimple* statement);

// Includes the PHI nodes, and omits the debug statements.
std::vector<gimple*> list_statements(basic_block block);

// Finds the statements that mention a variable, or a value that is computed from its address.
class VariableMentions {
 public:
  using Numbers = std::set<unsigned>;

  // Variables are numbered from 1, in the order of their first addition.
  void add_variable(tree variable);
  const std::vector<tree>& get_variables() const { return variables_; }
  // Returns 0 unless `variable` has been added.
  unsigned get_number(tree variable) const;

  // Must follow the last add_variable.
  void find_derived_values(function* body);
  Numbers list_mentioned_variables(gimple* statement) const;
  // Returns the variables from whose address `value` is computed.
  Numbers list_origins(tree value) const;

 private:
  std::vector<tree> variables_;
  std::map<tree, unsigned> numbers_;
  std::map<tree, Numbers> value_origins_;
};

}  // namespace heddle::compiler
