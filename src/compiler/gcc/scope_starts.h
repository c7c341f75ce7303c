// A function may pass on the address of its variable after the end of the scope. scope_marks.cpp
// would take that mention for a new start of the scope, so such a variable gets explicit starts: at
// the function's entry, and at the head of each loop around the scope.
#pragma once

#include "compiler/gcc/gcc_headers.h"

namespace heddle::compiler {

// Excludes the variables whose scope can start again within one iteration of a loop, because a goto
// enters the loop inside that scope. Also excludes those whose address outlives an iteration, and
// gives them an explicit start at each mention. `body` must have just been converted to SSA form.
void flag_irregular_scopes(function* body);

// Whether `body` has a loop and the end of a scope. No pass may then copy or dissolve a part of a
// loop before insert_scope_starts, which would take the next iteration's mentions for late ones.
bool may_repeat_scope(function* body);

// Must follow the inlining, and precede the passes that unroll and rotate loops.
void insert_scope_starts(function* body);

// Returns null unless `statement` is an explicit start.
tree get_started_variable(const gimple* statement);

void remove_scope_starts(function* body);

}  // namespace heddle::compiler
