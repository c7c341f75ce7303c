#pragma once

struct function;

namespace heddle::compiler {

// Marks the scopes of the variables of `body` that another thread could use after their end; see
// runtime/abi/scope_table.h. The caller must commit the insertions on edges.
void mark_variable_scopes(function* body);

}  // namespace heddle::compiler
