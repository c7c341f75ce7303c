// Reserves the red zones behind the variables that end with an array.
#pragma once

#include "compiler/gcc/gcc_headers.h"

namespace heddle::compiler {

bool needs_red_zone(tree variable);

// Makes enlarge_local_variables reserve a red zone behind `variable`, which must be the only
// output of an asm statement.
void request_red_zone(tree variable);
// Must directly precede the expansion to RTL, so that no optimization sees the changed sizes.
void enlarge_local_variables(function* body);

// Gives each such global variable a section of its own, and adds a constructor that reports the red
// zones. Must follow the interprocedural passes, which remove unused variables.
void prepare_global_red_zones();
// Appends the red zones to those sections. Must follow the output of the variables.
void write_global_red_zones();

}  // namespace heddle::compiler
