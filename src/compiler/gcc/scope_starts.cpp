#include "compiler/gcc/scope_starts.h"

#include "compiler/gcc/insertion.h"
#include "compiler/gcc/variable_mentions.h"

namespace heddle::compiler {
namespace {

// The spaces keep a program from using these names.
constexpr const char* kStartFunction = "heddle scope start";
constexpr const char* kMentionFunction = "heddle scope mention";
constexpr const char* kIrregularAttribute = "heddle irregular scope";

// Finds the statements that follow the end of a scope within one iteration of each loop.
class ScopeEnds : public VariableMentions {
 public:
  explicit ScopeEnds(function* body) : body_(body) {
    basic_block block = nullptr;
    FOR_EACH_BB_FN(block, body) {
      for (gimple* statement : list_statements(block)) {
        if (!is_scope_end(statement)) continue;
        tree variable = gimple_assign_lhs(statement);
        if (!VAR_P(variable) || !TREE_ADDRESSABLE(variable)) continue;
        add_variable(variable);
        end_blocks_[get_number(variable)].push_back(block);
      }
    }
  }

  // Returns the variables that such a statement mentions, if it satisfies `is_relevant`.
  Numbers find_late_mentions(bool (*is_relevant)(gimple*)) {
    mark_dfs_back_edges();
    std::vector<int> order(n_basic_blocks_for_fn(body_));
    order.resize(pre_and_rev_post_order_compute(nullptr, order.data(), false));
    Numbers numbers;
    for (const int index : order) {
      basic_block block = BASIC_BLOCK_FOR_FN(body_, index);
      bitmap ended = ended_at_exit_[block];
      for (edge entry : block->preds) {
        if ((entry->flags & EDGE_DFS_BACK) == 0) bitmap_ior_into(ended, ended_at_exit_[entry->src]);
      }
      for (gimple* statement : list_statements(block)) {
        if (is_scope_end(statement)) {
          bitmap_set_bit(ended, static_cast<int>(get_number(gimple_assign_lhs(statement))));
        }
        if (gimple_clobber_p(statement) || !is_relevant(statement)) continue;
        for (const unsigned number : list_mentioned_variables(statement)) {
          if (has_ended(block, number)) numbers.insert(number);
        }
      }
    }
    return numbers;
  }

  // Returns the variables whose address a local pointer keeps from the end of the scope until the
  // next iteration. Needs find_late_mentions and find_derived_values.
  Numbers find_loop_carried_addresses() {
    Numbers numbers;
    basic_block head = nullptr;
    FOR_EACH_BB_FN(head, body_) {
      for (edge entry : head->preds) {
        if ((entry->flags & EDGE_DFS_BACK) == 0) continue;
        for (auto iterator = gsi_start_phis(head); !gsi_end_p(iterator); gsi_next(&iterator)) {
          tree value = gimple_phi_arg_def(iterator.phi(), entry->dest_idx);
          if (!POINTER_TYPE_P(TREE_TYPE(value))) continue;
          for (const unsigned number : list_origins(value)) {
            if (has_ended(entry->src, number)) numbers.insert(number);
          }
        }
      }
    }
    return numbers;
  }

  // Each path from the end of the scope to its next start passes one of these blocks. Returns none
  // if a loop has several entries. Needs find_late_mentions and the dominators.
  std::vector<basic_block> list_start_blocks(unsigned number) {
    std::vector<basic_block> blocks = {single_succ(ENTRY_BLOCK_PTR_FOR_FN(body_))};
    basic_block head = nullptr;
    FOR_EACH_BB_FN(head, body_) {
      const auto is_dominated = [&](basic_block block) {
        return dominated_by_p(CDI_DOMINATORS, block, head);
      };
      for (edge entry : head->preds) {
        if ((entry->flags & EDGE_DFS_BACK) == 0) continue;
        if (!is_dominated(entry->src)) return {};
        if (has_ended(entry->src, number) &&
            std::ranges::any_of(end_blocks_[number], is_dominated)) {
          blocks.push_back(head);
        }
      }
    }
    return blocks;
  }

 private:
  bool has_ended(basic_block block, unsigned number) {
    return bitmap_bit_p(ended_at_exit_[block], static_cast<int>(number));
  }

  function* body_;
  std::map<unsigned, std::vector<basic_block>> end_blocks_;
  std::map<basic_block, auto_bitmap> ended_at_exit_;
};

bool may_use_address(gimple* statement) {
  return is_gimple_call(statement) || gimple_store_p(statement) || gimple_assign_load_p(statement);
}

void insert_placeholder(gimple_stmt_iterator iterator, const char* name, tree variable) {
  tree callee = declare_leaf_function(
      name, build_function_type_list(void_type_node, ptr_type_node, NULL_TREE));
  gsi_insert_before(&iterator, gimple_build_call(callee, 1, build_fold_addr_expr(variable)),
                    GSI_SAME_STMT);
}

bool is_placeholder(const gimple* statement, const char* name) {
  tree callee = is_gimple_call(statement) ? gimple_call_fndecl(statement) : NULL_TREE;
  return callee != NULL_TREE && DECL_NAME(callee) == get_identifier(name);
}

// After unrolling, GCC removes a repeated store of an address, which may be an iteration's only
// mention of the variable. It cannot remove a call.
void preserve_stored_mentions(function* body, const VariableMentions& mentions) {
  basic_block block = nullptr;
  FOR_EACH_BB_FN(block, body) {
    for (gimple* statement : list_statements(block)) {
      if (!gimple_assign_single_p(statement) || !gimple_store_p(statement)) continue;
      for (const unsigned number : mentions.list_origins(gimple_assign_rhs1(statement))) {
        insert_placeholder(gsi_for_stmt(statement), kMentionFunction,
                           mentions.get_variables()[number - 1]);
      }
    }
  }
}

void flag_irregular_scope(tree variable) {
  tree& attributes = DECL_ATTRIBUTES(variable);
  attributes = tree_cons(get_identifier(kIrregularAttribute), NULL_TREE, attributes);
}

// `body` must be unoptimized, so that only statements inside the scope name `variable`.
void insert_starts_at_mentions(function* body, tree variable) {
  VariableMentions mentions;
  mentions.add_variable(variable);
  basic_block block = nullptr;
  FOR_EACH_BB_FN(block, body) {
    for (auto iterator = gsi_start_bb(block); !gsi_end_p(iterator); gsi_next(&iterator)) {
      gimple* statement = gsi_stmt(iterator);
      if (is_gimple_debug(statement) || gimple_clobber_p(statement)) continue;
      if (!mentions.list_mentioned_variables(statement).empty()) {
        insert_placeholder(iterator, kStartFunction, variable);
      }
    }
  }
}

}  // namespace

void flag_irregular_scopes(function* body) {
  ScopeEnds ends(body);
  if (ends.get_variables().empty()) return;
  // The source names a variable only inside its scope.
  for (const unsigned number : ends.find_late_mentions([](gimple*) { return true; })) {
    flag_irregular_scope(ends.get_variables()[number - 1]);
  }
  if (body->calls_setjmp || body->has_nonlocal_label) return;
  ends.find_derived_values(body);
  for (const unsigned number : ends.find_loop_carried_addresses()) {
    flag_irregular_scope(ends.get_variables()[number - 1]);
    insert_starts_at_mentions(body, ends.get_variables()[number - 1]);
  }
}

bool may_repeat_scope(function* body) {
  return mark_dfs_back_edges() && !ScopeEnds(body).get_variables().empty();
}

void insert_scope_starts(function* body) {
  ScopeEnds ends(body);
  if (ends.get_variables().empty() || body->calls_setjmp || body->has_nonlocal_label) return;
  ends.find_derived_values(body);
  const auto numbers = ends.find_late_mentions(may_use_address);
  if (optimize != 0) preserve_stored_mentions(body, ends);
  for (const unsigned number : numbers) {
    tree variable = ends.get_variables()[number - 1];
    if (lookup_attribute(kIrregularAttribute, DECL_ATTRIBUTES(variable)) != NULL_TREE) continue;
    calculate_dominance_info(CDI_DOMINATORS);
    for (basic_block block : ends.list_start_blocks(number)) {
      insert_placeholder(gsi_after_labels(block), kStartFunction, variable);
    }
  }
  free_dominance_info(CDI_DOMINATORS);
}

tree get_started_variable(const gimple* statement) {
  if (!is_placeholder(statement, kStartFunction)) return NULL_TREE;
  return TREE_OPERAND(gimple_call_arg(statement, 0), 0);
}

void remove_scope_starts(function* body) {
  basic_block block = nullptr;
  FOR_EACH_BB_FN(block, body) {
    for (gimple* statement : list_statements(block)) {
      if (is_placeholder(statement, kStartFunction) ||
          is_placeholder(statement, kMentionFunction)) {
        remove_statement(statement);
      }
    }
  }
}

}  // namespace heddle::compiler
