#include "compiler/gcc/index_checks.h"

#include "compiler/array_indexes.h"
// Must be last.
#include "compiler/gcc/gcc_headers.h"

namespace heddle::compiler {
namespace {

struct IndexCheck {
  gimple* access;
  tree index;
  uint64_t length;
};

// Returns 0 unless the length is a constant.
uint64_t get_array_length(tree type) {
  const HOST_WIDE_INT size = int_size_in_bytes(type);
  const HOST_WIDE_INT element_size = int_size_in_bytes(TREE_TYPE(type));
  return size > 0 && element_size > 0 ? size / element_size : 0;
}

bool is_last_member(tree member) {
  if (TREE_CODE(DECL_CONTEXT(member)) != RECORD_TYPE) return true;
  for (tree next = DECL_CHAIN(member); next != NULL_TREE; next = DECL_CHAIN(next)) {
    if (TREE_CODE(next) == FIELD_DECL) return false;
  }
  return true;
}

// A structure behind a pointer may have been allocated with more elements of its last member.
bool is_trailing_array(tree array) {
  tree object = array;
  for (; TREE_CODE(object) == COMPONENT_REF; object = TREE_OPERAND(object, 0)) {
    if (!is_last_member(TREE_OPERAND(object, 1))) return false;
  }
  const bool is_bounded =
      TREE_CODE(object) == ARRAY_REF ? !is_trailing_array(TREE_OPERAND(object, 0)) : DECL_P(object);
  if (!is_bounded) return true;
  // The other members of a union may be longer.
  return object != array && TREE_CODE(TREE_TYPE(TREE_OPERAND(array, 0))) != RECORD_TYPE;
}

// Whether the first argument is the object of a member function or of an atomic operation.
bool accesses_first_argument(const gcall* call) {
  if (gimple_call_internal_p(call) || gimple_call_num_args(call) == 0) return false;
  if (TREE_CODE(gimple_call_fntype(call)) == METHOD_TYPE) return true;
  tree callee = gimple_call_fndecl(call);
  if (callee == NULL_TREE || !fndecl_built_in_p(callee, BUILT_IN_NORMAL)) return false;
  const std::string_view name = IDENTIFIER_POINTER(DECL_NAME(callee));
  return name.starts_with("__atomic_") || name.starts_with("__sync_");
}

class IndexCollector {
 public:
  void add_statement(gimple* statement) {
    access_ = statement;
    if (is_gimple_debug(statement) || gimple_clobber_p(statement) ||
        gimple_code(statement) == GIMPLE_ASM)
      return;
    const auto add_operand = [](gimple* /*statement*/, tree /*base*/, tree operand,
                                void* collector) {
      static_cast<IndexCollector*>(collector)->add_object(operand);
      return false;
    };
    walk_stmt_load_store_ops(statement, this, add_operand, add_operand);
    const auto* call = dyn_cast<gcall*>(statement);
    if (call != nullptr && accesses_first_argument(call)) add_pointer(gimple_call_arg(call, 0));
  }

  const std::vector<IndexCheck>& get_checks() const { return checks_; }

 private:
  void add_object(tree object) {
    for (; handled_component_p(object); object = TREE_OPERAND(object, 0)) {
      tree array = TREE_OPERAND(object, 0);
      if (TREE_CODE(object) == ARRAY_REF && !is_trailing_array(array)) {
        add_index(TREE_OPERAND(object, 1), get_array_length(TREE_TYPE(array)));
      }
    }
    if (TREE_CODE(object) == MEM_REF && integer_zerop(TREE_OPERAND(object, 1))) {
      add_pointer(TREE_OPERAND(object, 0));
    }
  }

  void add_pointer(tree pointer) {
    if (TREE_CODE(pointer) == ADDR_EXPR) return add_object(TREE_OPERAND(pointer, 0));
    if (TREE_CODE(pointer) != SSA_NAME) return;
    gimple* definition = SSA_NAME_DEF_STMT(pointer);
    if (gimple_assign_single_p(definition)) return add_pointer(gimple_assign_rhs1(definition));
    tree callee = is_gimple_call(definition) ? gimple_call_fndecl(definition) : NULL_TREE;
    if (callee != NULL_TREE && TREE_CODE(TREE_TYPE(callee)) == METHOD_TYPE &&
        gimple_call_num_args(definition) == 2) {
      add_index(gimple_call_arg(definition, 1),
                parse_standard_array_length(IDENTIFIER_POINTER(DECL_ASSEMBLER_NAME(callee))));
    }
  }

  void add_index(tree index, uint64_t length) {
    if (length == 0 || (tree_fits_uhwi_p(index) && tree_to_uhwi(index) < length)) return;
    // Around setjmp, two values of one variable must not be live at once.
    if (TREE_CODE(index) == SSA_NAME && SSA_NAME_OCCURS_IN_ABNORMAL_PHI(index)) return;
    checks_.push_back({access_, index, length});
  }

  gimple* access_ = nullptr;
  std::vector<IndexCheck> checks_;
};

void insert_index_check(const IndexCheck& check) {
  gimple_stmt_iterator iterator = gsi_for_stmt(check.access);
  basic_block report_block = nullptr;
  basic_block access_block = nullptr;
  gimple_stmt_iterator condition_iterator =
      create_cond_insert_point(&iterator, true, false, true, &report_block, &access_block);
  tree index = make_ssa_name(sizetype);
  tree length = size_int(check.length);
  for (gimple* statement :
       std::array<gimple*, 2>{gimple_build_assign(index, NOP_EXPR, check.index),
                              gimple_build_cond(GE_EXPR, index, length, NULL_TREE, NULL_TREE)}) {
    gimple_set_location(statement, gimple_location(check.access));
    gsi_insert_after(&condition_iterator, statement, GSI_NEW_STMT);
  }
  tree callee =
      build_fn_decl(kReportIndexFunction,
                    build_function_type_list(void_type_node, sizetype, sizetype, NULL_TREE));
  // The optimizer keeps such a call, but may assume that it changes no memory.
  set_call_expr_flags(callee, ECF_LEAF | ECF_COLD | ECF_PURE);
  DECL_LOOPING_CONST_OR_PURE_P(callee) = 1;
  gcall* report = gimple_build_call(callee, 2, index, length);
  gimple_set_location(report, gimple_location(check.access));
  gimple_stmt_iterator report_iterator = gsi_start_bb(report_block);
  gsi_insert_after(&report_iterator, report, GSI_NEW_STMT);
}

}  // namespace

void check_array_indexes(function* body) {
  IndexCollector collector;
  basic_block block = nullptr;
  FOR_EACH_BB_FN(block, body) {
    for (auto iterator = gsi_start_bb(block); !gsi_end_p(iterator); gsi_next(&iterator)) {
      collector.add_statement(gsi_stmt(iterator));
    }
  }
  std::ranges::for_each(collector.get_checks(), insert_index_check);
}

}  // namespace heddle::compiler
