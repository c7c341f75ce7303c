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

// The linker may place further elements behind an array that another unit or a section holds.
bool has_known_extent(tree array) {
  return TREE_CODE(TREE_TYPE(array)) == ARRAY_TYPE && get_array_length(TREE_TYPE(array)) != 0 &&
         !is_trailing_array(array) &&
         !(VAR_P(array) && (DECL_EXTERNAL(array) ||
                            lookup_attribute("section", DECL_ATTRIBUTES(array)) != NULL_TREE));
}

// Returns the index that array_indexes.h defines for a range of bytes. Folding could add branches.
tree build_extreme_index(tree offset, tree size, tree element_type) {
  const auto keep_if = [](tree operand, tree_code comparison, tree value) {
    tree condition =
        build2(comparison, boolean_type_node, build1(NOP_EXPR, ssizetype, operand), ssize_int(0));
    return build2(MULT_EXPR, sizetype, build1(NOP_EXPR, sizetype, condition), value);
  };
  tree distance = keep_if(offset, GE_EXPR, size_binop(MINUS_EXPR, size, size_one_node));
  tree extreme_offset = keep_if(size, NE_EXPR, build2(PLUS_EXPR, sizetype, offset, distance));
  return build2(TRUNC_DIV_EXPR, ssizetype, build1(NOP_EXPR, ssizetype, extreme_offset),
                ssize_int(int_size_in_bytes(element_type)));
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

bool is_reference(tree type) { return TREE_CODE(type) == REFERENCE_TYPE; }

// Whether the result of `conversion` equals its operand if it is a valid index.
bool preserves_index(const gimple* conversion) {
  tree source_type = TREE_TYPE(gimple_assign_rhs1(conversion));
  const unsigned precision = TYPE_PRECISION(TREE_TYPE(gimple_assign_lhs(conversion)));
  return INTEGRAL_TYPE_P(source_type) && precision >= TYPE_PRECISION(source_type) &&
         precision >= TYPE_PRECISION(integer_type_node);
}

bool has_parameters(tree function) {
  return list_length(DECL_ARGUMENTS(function)) >
         (TREE_CODE(TREE_TYPE(function)) == METHOD_TYPE ? 1 : 0);
}

// Returns the position of the parameter of the current function whose value `index` is, or -1.
int find_parameter_position(tree index) {
  while (TREE_CODE(index) == SSA_NAME && gimple_assign_cast_p(SSA_NAME_DEF_STMT(index)) &&
         preserves_index(SSA_NAME_DEF_STMT(index))) {
    index = gimple_assign_rhs1(SSA_NAME_DEF_STMT(index));
  }
  if (TREE_CODE(index) != SSA_NAME || !SSA_NAME_IS_DEFAULT_DEF(index) ||
      !INTEGRAL_TYPE_P(TREE_TYPE(index))) {
    return -1;
  }
  int position = 0;
  for (tree parameter = DECL_ARGUMENTS(current_function_decl); parameter != NULL_TREE;
       parameter = DECL_CHAIN(parameter), ++position) {
    if (parameter == SSA_NAME_VAR(index)) return position;
  }
  return -1;
}

// By the DECL_UID of the accessor. GCC converts a function to SSA form before its callers.
std::map<unsigned, std::vector<IndexParameter>> index_parameters;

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
    if (const auto* call = dyn_cast<gcall*>(statement)) add_arguments(call);
    if (const auto* exit = dyn_cast<greturn*>(statement)) add_result(gimple_return_retval(exit));
  }

  const std::vector<IndexCheck>& get_checks() const { return checks_; }

 private:
  void add_arguments(const gcall* call) {
    if (gimple_call_internal_p(call)) return;
    if (accesses_first_argument(call)) add_pointer(gimple_call_arg(call, 0));
    tree callee = gimple_call_fndecl(call);
    if (callee != NULL_TREE && DECL_NAME(callee) != NULL_TREE) {
      const char* name = IDENTIFIER_POINTER(DECL_NAME(callee));
      if (takes_address_only(name)) return;
      const MemoryFunction* function = find_memory_function(name, gimple_call_num_args(call));
      // The symbol of any other function with that name is mangled.
      if (function != nullptr &&
          IDENTIFIER_POINTER(DECL_ASSEMBLER_NAME(callee)) == function->name) {
        add_operands(call, *function);
      }
    }
    tree types = TYPE_ARG_TYPES(gimple_call_fntype(call));
    for (unsigned position = 0; types != NULL_TREE && position < gimple_call_num_args(call);
         ++position, types = TREE_CHAIN(types)) {
      if (is_reference(TREE_VALUE(types))) add_pointer(gimple_call_arg(call, position));
    }
  }

  void add_operands(const gcall* call, const MemoryFunction& function) {
    tree size = gimple_call_arg(call, function.argument_count - 1);
    if (POINTER_TYPE_P(TREE_TYPE(size))) {
      tree length = build_call_expr(builtin_decl_explicit(BUILT_IN_STRLEN), 1, size);
      size = size_binop(PLUS_EXPR, fold_convert(sizetype, length), size_one_node);
    }
    for (unsigned position = 0; position < function.operand_count; ++position) {
      add_range(gimple_call_arg(call, position), fold_convert(sizetype, size),
                function.may_span_members());
    }
  }

  // If `pointer` is computed from the address of an array, checks the last of `size` bytes, or the
  // first if that precedes the array. Without `size`, only pointer arithmetic needs this check.
  void add_range(tree pointer, tree size, bool may_span_members = false) {
    tree offset = size_zero_node;
    while (TREE_CODE(pointer) == SSA_NAME) {
      gimple* definition = SSA_NAME_DEF_STMT(pointer);
      if (!is_gimple_assign(definition)) return;
      if (gimple_assign_rhs_code(definition) == POINTER_PLUS_EXPR) {
        offset =
            size_binop(PLUS_EXPR, offset, fold_convert(sizetype, gimple_assign_rhs2(definition)));
      } else if (!gimple_assign_single_p(definition)) {
        return;
      }
      pointer = gimple_assign_rhs1(definition);
    }
    if (TREE_CODE(pointer) != ADDR_EXPR || (size == NULL_TREE && integer_zerop(offset))) return;
    // A pointer may pass from one row of a matrix to the next.
    tree array = TREE_OPERAND(pointer, 0);
    for (; TREE_CODE(array) == ARRAY_REF; array = TREE_OPERAND(array, 0)) {
      tree index = fold_convert(sizetype, TREE_OPERAND(array, 1));
      offset = size_binop(PLUS_EXPR, offset,
                          size_binop(MULT_EXPR, index, array_ref_element_size(array)));
    }
    if (may_span_members && !DECL_P(array)) return;
    // The structure of container_of may start before the array that holds the accessed member.
    offset = size_binop(PLUS_EXPR, offset, size_int(member_offset_));
    if (size == NULL_TREE) size = size_one_node;
    if (has_known_extent(array) && !(TREE_CONSTANT(offset) && TREE_CONSTANT(size))) {
      add_index(build_extreme_index(offset, size, TREE_TYPE(TREE_TYPE(array))),
                get_array_length(TREE_TYPE(array)));
    }
  }

  void add_result(tree value) {
    tree accessor = current_function_decl;
    if (value == NULL_TREE || TREE_CODE(value) != SSA_NAME ||
        !is_reference(TREE_TYPE(TREE_TYPE(accessor)))) {
      return;
    }
    // Each of several return statements assigns one argument of a PHI node.
    auto* join = dyn_cast<gphi*>(SSA_NAME_DEF_STMT(value));
    leaves_parameters_to_callers_ =
        join == nullptr && single_pred_p(EXIT_BLOCK_PTR_FOR_FN(cfun)) &&
        !DECL_VIRTUAL_P(accessor) &&
        (DECL_DECLARED_INLINE_P(accessor) || DECL_COMDAT(accessor) || !TREE_PUBLIC(accessor));
    for (unsigned index = 0; index < (join != nullptr ? gimple_phi_num_args(join) : 1); ++index) {
      tree result = join != nullptr ? gimple_phi_arg_def(join, index) : value;
      if (TREE_CODE(result) != SSA_NAME) continue;
      access_ = SSA_NAME_DEF_STMT(result);
      add_pointer(result);
    }
    leaves_parameters_to_callers_ = false;
  }

  void add_object(tree object) {
    const HOST_WIDE_INT outer_member_offset = member_offset_;
    for (; handled_component_p(object); object = TREE_OPERAND(object, 0)) {
      tree array = TREE_OPERAND(object, 0);
      if (TREE_CODE(object) == COMPONENT_REF) {
        tree position = byte_position(TREE_OPERAND(object, 1));
        if (tree_fits_shwi_p(position)) member_offset_ += tree_to_shwi(position);
      }
      if (TREE_CODE(object) == ARRAY_REF && !is_trailing_array(array)) {
        add_index(TREE_OPERAND(object, 1), get_array_length(TREE_TYPE(array)));
      }
    }
    if (TREE_CODE(object) == MEM_REF && integer_zerop(TREE_OPERAND(object, 1))) {
      add_pointer(TREE_OPERAND(object, 0));
    }
    member_offset_ = outer_member_offset;
  }

  void add_pointer(tree pointer) {
    if (TREE_CODE(pointer) == ADDR_EXPR) return add_object(TREE_OPERAND(pointer, 0));
    if (TREE_CODE(pointer) != SSA_NAME) return;
    gimple* definition = SSA_NAME_DEF_STMT(pointer);
    if (gimple_assign_single_p(definition)) return add_pointer(gimple_assign_rhs1(definition));
    if (!leaves_parameters_to_callers_) add_range(pointer, NULL_TREE);
    tree callee = is_gimple_call(definition) ? gimple_call_fndecl(definition) : NULL_TREE;
    if (callee == NULL_TREE) return;
    if (const auto entry = index_parameters.find(DECL_UID(callee));
        entry != index_parameters.end() && callee != current_function_decl) {
      for (const auto& [position, length] : entry->second) {
        add_index(gimple_call_arg(definition, position), length);
      }
    } else if (TREE_CODE(TREE_TYPE(callee)) == METHOD_TYPE &&
               gimple_call_num_args(definition) == 2) {
      add_index(gimple_call_arg(definition, 1),
                parse_standard_array_length(IDENTIFIER_POINTER(DECL_ASSEMBLER_NAME(callee))));
    }
  }

  void add_index(tree index, uint64_t length) {
    if (length == 0 || (tree_fits_uhwi_p(index) && tree_to_uhwi(index) < length)) return;
    // Around setjmp, two values of one variable must not be live at once.
    const auto find_abnormal_value = [](tree* operand, int* /*descends*/, void* /*data*/) {
      const bool is_abnormal =
          TREE_CODE(*operand) == SSA_NAME && SSA_NAME_OCCURS_IN_ABNORMAL_PHI(*operand);
      return is_abnormal ? *operand : NULL_TREE;
    };
    if (walk_tree(&index, find_abnormal_value, nullptr, nullptr) != NULL_TREE) return;
    if (const int position = leaves_parameters_to_callers_ ? find_parameter_position(index) : -1;
        position >= 0) {
      index_parameters[DECL_UID(current_function_decl)].push_back(
          {static_cast<unsigned>(position), length});
    } else if (!leaves_parameters_to_callers_ || !has_parameters(current_function_decl)) {
      checks_.push_back({access_, index, length});
    }
  }

  gimple* access_ = nullptr;
  HOST_WIDE_INT member_offset_ = 0;
  bool leaves_parameters_to_callers_ = false;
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
  gimple_seq statements = nullptr;
  tree value = force_gimple_operand(unshare_expr(check.index), &statements, true, NULL_TREE);
  gimple_seq_add_stmt_without_update(&statements, gimple_build_assign(index, NOP_EXPR, value));
  gimple_seq_add_stmt_without_update(
      &statements, gimple_build_cond(GE_EXPR, index, length, NULL_TREE, NULL_TREE));
  gimple_seq_set_location(statements, gimple_location(check.access));
  gsi_insert_seq_after(&condition_iterator, statements, GSI_NEW_STMT);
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
