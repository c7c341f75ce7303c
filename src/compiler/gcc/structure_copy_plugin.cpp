// A GCC plugin that instruments what GCC's ThreadSanitizer pass omits: structures that a call
// copies as arguments or as its result.

// GCC's headers depend on this order.
// clang-format off
#include <gcc-plugin.h>
#include <plugin-version.h>
#include <context.h>
#include <tree.h>
#include <tree-pass.h>
#include <tree-cfg.h>
#include <gimple.h>
#include <gimple-iterator.h>
#include <gimplify.h>
#include <gimplify-me.h>
#include <fold-const.h>
#include <ssa.h>
#include <attribs.h>
#include <asan.h>
#include <diagnostic-core.h>
// clang-format on

namespace {

// Whether `operand` is a structure in memory that another thread can reach. A constructor, which
// is instrumented itself, copies the types that are TREE_ADDRESSABLE.
bool is_shared_structure(tree operand) {
  if (operand == NULL_TREE) return false;
  tree type = TREE_TYPE(operand);
  if (!AGGREGATE_TYPE_P(type) || TREE_ADDRESSABLE(type) || is_empty_type(type) ||
      int_size_in_bytes(type) <= 0) {
    return false;
  }
  tree base = get_base_address(operand);
  return TREE_CODE(base) == MEM_REF ||
         (DECL_P(base) && (is_global_var(base) || may_be_aliased(base)));
}

gimple_seq build_range_check(built_in_function callback, tree operand) {
  mark_addressable(operand);
  gimple_seq statements = nullptr;
  tree address = force_gimple_operand(build_fold_addr_expr(unshare_expr(operand)), &statements,
                                      true, NULL_TREE);
  tree size = build_int_cst(ptrdiff_type_node, int_size_in_bytes(TREE_TYPE(operand)));
  gimple_seq_add_stmt_without_update(
      &statements, gimple_build_call(builtin_decl_implicit(callback), 2, address, size));
  return statements;
}

void instrument_structure_copies(gimple_stmt_iterator& iterator, gcall* call) {
  for (unsigned index = 0; index < gimple_call_num_args(call); ++index) {
    if (!is_shared_structure(gimple_call_arg(call, index))) continue;
    gimple_seq check = build_range_check(BUILT_IN_TSAN_READ_RANGE, gimple_call_arg(call, index));
    gimple_seq_set_location(check, gimple_location(call));
    gsi_insert_seq_before(&iterator, check, GSI_SAME_STMT);
  }
  if (!is_shared_structure(gimple_call_lhs(call))) return;
  gimple_seq check = build_range_check(BUILT_IN_TSAN_WRITE_RANGE, gimple_call_lhs(call));
  gimple_seq_set_location(check, gimple_location(call));
  gimple_call_set_tail(call, false);
  if (!stmt_ends_bb_p(call)) {
    gsi_insert_seq_after(&iterator, check, GSI_SAME_STMT);
  } else if (edge return_edge = find_fallthru_edge(gimple_bb(call)->succs)) {
    gsi_insert_seq_on_edge(return_edge, check);
  }
}

constexpr pass_data kPassData = {.type = GIMPLE_PASS,
                                 .name = "heddle",
                                 .tv_id = TV_NONE,
                                 .properties_required = PROP_ssa | PROP_cfg,
                                 .todo_flags_finish = TODO_update_ssa};

class InstrumentationPass final : public gimple_opt_pass {
 public:
  explicit InstrumentationPass(bool is_for_optimized_code)
      : gimple_opt_pass(kPassData, g), is_for_optimized_code_(is_for_optimized_code) {}

  opt_pass* clone() override { return new InstrumentationPass(is_for_optimized_code_); }

  bool gate(function* /*body*/) override {
    return is_for_optimized_code_ == (optimize != 0) && sanitize_flags_p(SANITIZE_THREAD);
  }

  unsigned execute(function* body) override {
    initialize_sanitizer_builtins();
    basic_block block = nullptr;
    FOR_EACH_BB_FN(block, body) {
      for (auto iterator = gsi_start_bb(block); !gsi_end_p(iterator); gsi_next(&iterator)) {
        auto* call = dyn_cast<gcall*>(gsi_stmt(iterator));
        if (call != nullptr && !gimple_call_internal_p(call)) {
          instrument_structure_copies(iterator, call);
        }
      }
    }
    gsi_commit_edge_inserts();
    return 0;
  }

 private:
  bool is_for_optimized_code_;
};

}  // namespace

int plugin_is_GPL_compatible;  // NOLINT(readability-identifier-naming): GCC requires this symbol.

int plugin_init(plugin_name_args* plugin_info, plugin_gcc_version* version) {
  if (strcmp(version->basever, gcc_version.basever) != 0) {
    error(
        "Heddle was built for GCC %s, but this is GCC %s; use that version or Clang "
        "(%<HEDDLE_CC%>, %<HEDDLE_CXX%>), or rebuild Heddle",
        gcc_version.basever, version->basever);
    return 1;
  }
  for (const bool is_optimized : {false, true}) {
    register_pass_info pass = {new InstrumentationPass(is_optimized),
                               is_optimized ? "tsan" : "tsan0", 0, PASS_POS_INSERT_AFTER};
    register_callback(plugin_info->base_name, PLUGIN_PASS_MANAGER_SETUP, nullptr, &pass);
  }
  return 0;
}
