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

}  // namespace heddle::compiler
