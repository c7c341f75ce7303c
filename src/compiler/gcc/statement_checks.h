#pragma once

struct function;
struct gimple_stmt_iterator;

namespace heddle::compiler {

// Tells the runtime which atomic operations are __sync builtins. This must precede GCC's
// ThreadSanitizer pass, which turns them into the __atomic ones.
void announce_sync_builtins(function* body);

// Instruments what GCC's ThreadSanitizer pass omits in the statement at `iterator`: inline
// assembly, built-in functions, the load in a store to a bit-field, and structures that a call
// copies as arguments or as its result. The caller must commit the insertions on edges.
void instrument_statement(gimple_stmt_iterator& iterator);

}  // namespace heddle::compiler
