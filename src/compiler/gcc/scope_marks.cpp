// GCC ends a scope with a clobber, but has no statement for its start. A scope is taken to start at
// each statement that mentions the variable, or a value that is computed from its address,
// unless the variable has the explicit starts of scope_starts.h.

#include "compiler/gcc/scope_marks.h"

#include "compiler/array_indexes.h"
#include "compiler/gcc/insertion.h"
#include "compiler/gcc/red_zones.h"
#include "compiler/gcc/scope_starts.h"
#include "compiler/gcc/variable_mentions.h"

namespace heddle::compiler {
namespace {

// Each instrumented access is a call.
bool may_access_memory(const gimple* statement) {
  return gimple_code(statement) == GIMPLE_ASM ||
         (is_gimple_call(statement) && !gimple_call_internal_p(statement));
}

// A resx statement without a successor resumes the unwinding in the caller.
bool leaves_frame(const gimple* statement) {
  return gimple_code(statement) == GIMPLE_RETURN ||
         (gimple_code(statement) == GIMPLE_RESX && EDGE_COUNT(gimple_bb(statement)->succs) == 0);
}

bool is_target_of_longjmp(const gimple* statement) {
  return is_gimple_call(statement) && ((gimple_call_flags(statement) & ECF_RETURNS_TWICE) != 0 ||
                                       gimple_call_builtin_p(statement, BUILT_IN_SETJMP_RECEIVER));
}

class ScopeMarker : private VariableMentions {
 public:
  explicit ScopeMarker(function* body) : body_(body) {
    basic_block block = nullptr;
    FOR_EACH_BB_FN(block, body) blocks_.push_back(block);
  }

  void mark_scopes() {
    check_large_variables();
    find_variables();
    if (count_entries() == 0) return;
    find_derived_values(body_);
    for (basic_block block : blocks_) {
      for (gimple* statement : list_statements(block)) {
        explicitly_started_.insert(get_number(get_started_variable(statement)));
      }
    }
    std::map<basic_block, Numbers> live_at_start = find_live_variables();
    for (basic_block block : blocks_) insert_marks(block, live_at_start[block]);
    for (tree variable : get_variables()) reserve_stack_slot(variable);
    for (tree array : arrays_.get_variables()) add_red_zone(array);
  }

 private:
  size_t count_entries() const { return get_variables().size() + arrays_.get_variables().size(); }

  bool is_escaping_variable(tree variable) const {
    return VAR_P(variable) && !is_global_var(variable) && TREE_ADDRESSABLE(variable) &&
           int_size_in_bytes(TREE_TYPE(variable)) > 0 && !is_empty_type(TREE_TYPE(variable)) &&
           pt_solution_includes(&body_->gimple_df->escaped, variable);
  }

  std::set<basic_block> find_blocks_before_access() const {
    std::vector<basic_block> pending;
    for (basic_block block : blocks_) {
      if (std::ranges::any_of(list_statements(block), may_access_memory)) pending.push_back(block);
    }
    std::set<basic_block> blocks;
    while (!pending.empty()) {
      basic_block block = pending.back();
      pending.pop_back();
      for (edge entry : block->preds) {
        if (blocks.insert(entry->src).second) pending.push_back(entry->src);
      }
    }
    return blocks;
  }

  // If the function returns before the next access, the runtime sees the end of the frame.
  void find_variables() {
    const std::set<basic_block> blocks_before_access = find_blocks_before_access();
    for (basic_block block : blocks_) {
      bool precedes_access = blocks_before_access.contains(block);
      for (auto iterator = gsi_last_bb(block); !gsi_end_p(iterator); gsi_prev(&iterator)) {
        gimple* statement = gsi_stmt(iterator);
        precedes_access |= may_access_memory(statement);
        if (!is_scope_end(statement)) continue;
        tree variable = gimple_assign_lhs(statement);
        if (precedes_access && is_escaping_variable(variable)) add_variable(variable);
        if (needs_red_zone(variable)) arrays_.add_variable(variable);
      }
    }
    // A scope whose end is unreachable has no clobber.
    unsigned index = 0;
    tree variable = NULL_TREE;
    FOR_EACH_LOCAL_DECL(body_, index, variable) {
      if (needs_red_zone(variable) && !is_global_var(variable) &&
          !DECL_HAS_VALUE_EXPR_P(variable)) {
        arrays_.add_variable(variable);
      }
    }
  }

  // Updates the variables that are certainly `live`, and returns those that it adds.
  Numbers apply_statement(gimple* statement, Numbers& live) const {
    if (is_scope_end(statement)) live.erase(get_number(gimple_assign_lhs(statement)));
    if (gimple_clobber_p(statement) || gimple_code(statement) == GIMPLE_PHI) return {};
    Numbers started = list_mentioned_variables(statement);
    const bool is_explicit = get_started_variable(statement) != NULL_TREE;
    std::erase_if(started, [&](unsigned number) {
      return is_explicit != explicitly_started_.contains(number) || !live.insert(number).second;
    });
    return started;
  }

  // Returns the variables that are live at the start of each block, on all paths.
  std::map<basic_block, Numbers> find_live_variables() const {
    basic_block first_block = single_succ(ENTRY_BLOCK_PTR_FOR_FN(body_));
    std::map<basic_block, Numbers> live_at_start = {{first_block, {}}};
    for (std::set<int> pending = {first_block->index}; !pending.empty();) {
      basic_block block = BASIC_BLOCK_FOR_FN(body_, pending.extract(pending.begin()).value());
      Numbers live = live_at_start[block];
      for (gimple* statement : list_statements(block)) apply_statement(statement, live);
      const auto is_dead = [&](unsigned number) { return !live.contains(number); };
      for (edge exit : block->succs) {
        const auto [entry, is_new] = live_at_start.try_emplace(exit->dest, live);
        if (is_new || std::erase_if(entry->second, is_dead) != 0) pending.insert(exit->dest->index);
      }
    }
    return live_at_start;
  }

  void insert_marks(basic_block block, Numbers& live) const {
    for (gimple* statement : list_statements(block)) {
      for (const unsigned number : apply_statement(statement, live)) {
        begin_scope_before(statement, number);
      }
      if (is_target_of_longjmp(statement)) {
        begin_all_scopes_after(statement);
        continue;
      }
      tree variable = gimple_clobber_p(statement) ? gimple_assign_lhs(statement) : NULL_TREE;
      if (leaves_frame(statement)) {
        insert_mark(statement, build_mark("__heddle_leave_frame", {size_int(count_entries())}));
      }
      if (get_number(variable) == 0 && arrays_.get_number(variable) == 0) continue;
      if (get_number(variable) != 0 && is_scope_end(statement)) {
        insert_mark(statement,
                    build_mark("__heddle_end_scope",
                               {size_int(get_number(variable)), size_int(count_entries()),
                                build_fold_addr_expr(variable), DECL_SIZE_UNIT(variable)}));
      }
      remove_statement(statement);
    }
  }

  // A call that returns twice must stay first in a block with an abnormal edge.
  static void begin_scope_before(gimple* statement, unsigned number) {
    if (!is_target_of_longjmp(statement) || !bb_has_abnormal_pred(gimple_bb(statement))) {
      return insert_mark(statement, build_begin_mark(number));
    }
    for (edge entry : gimple_bb(statement)->preds) {
      if ((entry->flags & EDGE_COMPLEX) == 0) {
        gsi_insert_seq_on_edge(entry, build_begin_mark(number));
      }
    }
  }

  // longjmp can return into a scope without passing its start.
  void begin_all_scopes_after(gimple* statement) const {
    gimple_seq marks = nullptr;
    for (unsigned number = 1; number <= get_variables().size(); ++number) {
      gimple_seq_add_seq_without_update(&marks, build_begin_mark(number));
    }
    gimple_stmt_iterator iterator = gsi_for_stmt(statement);
    insert_after(iterator, marks);
  }

  static void insert_mark(gimple* statement, gimple_seq mark) {
    gimple_stmt_iterator iterator = gsi_for_stmt(statement);
    insert_before(iterator, mark);
  }

  static gimple_seq build_begin_mark(unsigned number) {
    return build_mark("__heddle_begin_scope", {size_int(number)});
  }

  // Calls `name` with the canonical frame address and `arguments`.
  static gimple_seq build_mark(const char* name, std::vector<tree> arguments) {
    gcall* frame_query = gimple_build_call(builtin_decl_explicit(BUILT_IN_DWARF_CFA), 0);
    arguments.insert(arguments.begin(), make_ssa_name(ptr_type_node));
    gimple_call_set_lhs(frame_query, arguments.front());
    auto_vec<tree> values;
    auto_vec<tree> types;
    for (tree argument : arguments) {
      values.safe_push(argument);
      types.safe_push(TREE_TYPE(argument));
    }
    tree type = build_function_type_array(void_type_node, static_cast<int>(types.length()),
                                          types.address());
    tree callee = declare_leaf_function(name, type);
    gimple_seq mark = nullptr;
    for (gcall* call : {frame_query, gimple_build_call_vec(callee, values)}) {
      gimple_seq_add_stmt_without_update(&mark, call);
    }
    return mark;
  }

  // A variable that is mentioned on entry and has no clobber shares its slot with no other.
  void reserve_stack_slot(tree variable) const {
    vec<tree, va_gc>* outputs = nullptr;
    vec_safe_push(outputs,
                  build_tree_list(build_tree_list(NULL_TREE, build_string(3, "=m")), variable));
    gasm* mention = gimple_build_asm_vec("", nullptr, outputs, nullptr, nullptr);
    gimple_asm_set_volatile(mention, true);
    gsi_insert_on_edge(single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(body_)), mention);
  }

  void check_large_variables() const {
    unsigned index = 0;
    tree variable = NULL_TREE;
    FOR_EACH_LOCAL_DECL(body_, index, variable) {
      if (VAR_P(variable) && !is_global_var(variable) && !DECL_HAS_VALUE_EXPR_P(variable) &&
          int_size_in_bytes(TREE_TYPE(variable)) > static_cast<int64_t>(kMinStackSize)) {
        gsi_insert_seq_on_edge(
            single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(body_)),
            build_mark("__heddle_check_large_array", {DECL_SIZE_UNIT(variable)}));
      }
    }
  }

  void add_red_zone(tree array) const {
    request_red_zone(array);
    reserve_stack_slot(array);
    tree end = make_ssa_name(ptr_type_node);
    edge entry = single_succ_edge(ENTRY_BLOCK_PTR_FOR_FN(body_));
    gsi_insert_on_edge(entry,
                       gimple_build_assign(end, POINTER_PLUS_EXPR, build_fold_addr_expr(array),
                                           DECL_SIZE_UNIT(array)));
    const size_t number = get_variables().size() + arrays_.get_number(array);
    gsi_insert_seq_on_edge(entry, build_mark("__heddle_add_frame_red_zone",
                                             {size_int(number), size_int(count_entries()), end,
                                              size_int(kRedZoneSize)}));
  }

  function* body_;
  VariableMentions arrays_;  // Those with a red zone.
  std::vector<basic_block> blocks_;
  Numbers explicitly_started_;
};

}  // namespace

// The goto of a nested function can enter a scope without passing its start.
void mark_variable_scopes(function* body) {
  if (!body->has_nonlocal_label) ScopeMarker(body).mark_scopes();
  remove_scope_starts(body);
}

}  // namespace heddle::compiler
