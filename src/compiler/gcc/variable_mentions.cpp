#include "compiler/gcc/variable_mentions.h"

namespace heddle::compiler {

// Other clobbers start constructors and end destructors.
bool is_scope_end(const gimple* statement) {
#if GCCPLUGIN_VERSION_MAJOR >= 14
  return gimple_clobber_p(statement, CLOBBER_STORAGE_END);
#elif GCCPLUGIN_VERSION_MAJOR >= 12
  return gimple_clobber_p(statement, CLOBBER_EOL);
#else
  return gimple_clobber_p(statement);
#endif
}

std::vector<gimple*> list_statements(basic_block block) {
  std::vector<gimple*> statements;
  for (gimple_stmt_iterator iterator :
       {gimple_stmt_iterator(gsi_start_phis(block)), gsi_start_bb(block)}) {
    for (; !gsi_end_p(iterator); gsi_next(&iterator)) {
      if (!is_gimple_debug(gsi_stmt(iterator))) statements.push_back(gsi_stmt(iterator));
    }
  }
  return statements;
}

void VariableMentions::add_variable(tree variable) {
  if (numbers_.emplace(variable, variables_.size() + 1).second) variables_.push_back(variable);
}

unsigned VariableMentions::get_number(tree variable) const {
  const auto entry = numbers_.find(variable);
  return entry != numbers_.end() ? entry->second : 0;
}

// The optimizer may compute such a value once, before a loop that enters the scope many times.
void VariableMentions::find_derived_values(function* body) {
  for (bool is_changed = true; std::exchange(is_changed, false);) {
    basic_block block = nullptr;
    FOR_EACH_BB_FN(block, body) {
      for (gimple* statement : list_statements(block)) {
        tree value = gimple_get_lhs(statement);
        if (value == NULL_TREE || TREE_CODE(value) != SSA_NAME ||
            gimple_vuse(statement) != NULL_TREE) {
          continue;
        }
        for (const unsigned number : list_mentioned_variables(statement)) {
          is_changed |= value_origins_[value].insert(number).second;
        }
      }
    }
  }
}

VariableMentions::Numbers VariableMentions::list_origins(tree value) const {
  if (TREE_CODE(value) == ADDR_EXPR) {
    if (const unsigned number = get_number(get_base_address(TREE_OPERAND(value, 0))))
      return {number};
  }
  const auto entry = value_origins_.find(value);
  return entry != value_origins_.end() ? entry->second : Numbers{};
}

VariableMentions::Numbers VariableMentions::list_mentioned_variables(gimple* statement) const {
  std::vector<tree> operands;
  const auto add_base = [](gimple* /*statement*/, tree base, tree /*operand*/, void* list) {
    static_cast<std::vector<tree>*>(list)->push_back(get_base_address(base));
    return false;
  };
  walk_stmt_load_store_addr_ops(statement, &operands, add_base, add_base, add_base);
  ssa_op_iter iterator;
  use_operand_p use = nullptr;
  FOR_EACH_PHI_OR_STMT_USE(use, statement, iterator, SSA_OP_USE) {
    operands.push_back(USE_FROM_PTR(use));
  }
  Numbers numbers;
  for (tree operand : operands) {
    if (const unsigned number = get_number(operand)) numbers.insert(number);
    if (const auto entry = value_origins_.find(operand); entry != value_origins_.end()) {
      numbers.insert(entry->second.begin(), entry->second.end());
    }
  }
  return numbers;
}

}  // namespace heddle::compiler
