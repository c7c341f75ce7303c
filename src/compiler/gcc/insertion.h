// Inserts statements, with the source location of their neighbour.
#pragma once

#include "compiler/gcc/gcc_headers.h"

namespace heddle::compiler {

inline void insert_before(gimple_stmt_iterator& iterator, gimple_seq statements) {
  gimple_seq_set_location(statements, gimple_location(gsi_stmt(iterator)));
  gsi_insert_seq_before(&iterator, statements, GSI_SAME_STMT);
}

inline void insert_after(gimple_stmt_iterator& iterator, gimple_seq statements) {
  gimple* statement = gsi_stmt(iterator);
  gimple_seq_set_location(statements, gimple_location(statement));
  if (!stmt_ends_bb_p(statement)) {
    gsi_insert_seq_after(&iterator, statements, GSI_SAME_STMT);
  } else if (edge return_edge = find_fallthru_edge(gimple_bb(statement)->succs)) {
    gsi_insert_seq_on_edge(return_edge, statements);
  }
}

inline void remove_statement(gimple* statement) {
  gimple_stmt_iterator iterator = gsi_for_stmt(statement);
  unlink_stmt_vdef(statement);
  gsi_remove(&iterator, true);
  release_defs(statement);
}

// In a function with setjmp, a call of any other than a leaf function must end its basic block.
inline tree declare_leaf_function(const char* name, tree type) {
  tree declaration = build_fn_decl(name, type);
  set_call_expr_flags(declaration, ECF_LEAF);
  return declaration;
}

}  // namespace heddle::compiler
