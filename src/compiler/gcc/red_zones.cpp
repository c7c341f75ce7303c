#include "compiler/gcc/red_zones.h"

#include "compiler/array_indexes.h"
#include "compiler/gcc/insertion.h"
#include "compiler/gcc/variable_mentions.h"

namespace heddle::compiler {
namespace {

// The spaces keep a program from using this name.
constexpr const char* kRedZoneAttribute = "heddle red zone";

bool ends_with_array(tree type) {
  if (TREE_CODE(type) != RECORD_TYPE) return TREE_CODE(type) == ARRAY_TYPE;
  tree last_member = NULL_TREE;
  for (tree member = TYPE_FIELDS(type); member != NULL_TREE; member = DECL_CHAIN(member)) {
    if (TREE_CODE(member) == FIELD_DECL) last_member = member;
  }
  return last_member != NULL_TREE && ends_with_array(TREE_TYPE(last_member));
}

bool has_red_zone(tree operand) {
  return operand != NULL_TREE && VAR_P(operand) &&
         lookup_attribute(kRedZoneAttribute, DECL_ATTRIBUTES(operand)) != NULL_TREE;
}

// The linker may replace any other variable by one without a red zone, or must keep its neighbours.
bool owns_storage(varpool_node& node) {
  tree variable = node.decl;
  return node.definition && !node.alias && !DECL_EXTERNAL(variable) && !DECL_WEAK(variable) &&
         !DECL_COMMON(variable) && !DECL_ONE_ONLY(variable) && !DECL_THREAD_LOCAL_P(variable) &&
         !DECL_HARD_REGISTER(variable) && !DECL_HAS_VALUE_EXPR_P(variable) &&
         ADDR_SPACE_GENERIC_P(TYPE_ADDR_SPACE(TREE_TYPE(variable))) &&
         node.get_section() == nullptr && targetm.binds_local_p(variable);
}

}  // namespace

bool needs_red_zone(tree variable) {
  return VAR_P(variable) && !DECL_ARTIFICIAL(variable) &&
         (TREE_ADDRESSABLE(variable) || TREE_PUBLIC(variable)) &&
         int_size_in_bytes(TREE_TYPE(variable)) > 0 && ends_with_array(TREE_TYPE(variable));
}

void request_red_zone(tree variable) {
  tree& attributes = DECL_ATTRIBUTES(variable);
  attributes = tree_cons(get_identifier(kRedZoneAttribute), NULL_TREE, attributes);
}

void enlarge_local_variables(function* body) {
  std::set<tree> variables;
  basic_block block = nullptr;
  FOR_EACH_BB_FN(block, body) {
    for (gimple* statement : list_statements(block)) {
      if (auto* mention = dyn_cast<gasm*>(statement);
          mention != nullptr && gimple_asm_noutputs(mention) == 1) {
        variables.insert(TREE_VALUE(gimple_asm_output_op(mention, 0)));
      }
      if (!is_gimple_assign(statement) && !is_gimple_call(statement)) continue;
      // GCC takes the size of a copy from the variable, but that of a MEM_REF from its type.
      for (unsigned index = 0; index < gimple_num_ops(statement); ++index) {
        tree operand = gimple_op(statement, index);
        if (!has_red_zone(operand) || is_global_var(operand)) continue;
        tree address = build_fold_addr_expr(operand);
        gimple_set_op(
            statement, index,
            build2(MEM_REF, TREE_TYPE(operand), address, build_int_cst(TREE_TYPE(address), 0)));
        TREE_THIS_VOLATILE(gimple_op(statement, index)) = TREE_THIS_VOLATILE(operand);
      }
    }
  }
  for (tree variable : variables) {
    if (!has_red_zone(variable) || is_global_var(variable)) continue;
    DECL_SIZE_UNIT(variable) =
        size_binop(PLUS_EXPR, DECL_SIZE_UNIT(variable), size_int(kRedZoneSize));
  }
}

void prepare_global_red_zones() {
  tree statements = NULL_TREE;
  tree callee = declare_leaf_function(
      "__heddle_add_global_red_zone",
      build_function_type_list(void_type_node, ptr_type_node, sizetype, NULL_TREE));
  varpool_node* node = nullptr;
  FOR_EACH_VARIABLE(node) {
    tree variable = node->decl;
    if (TREE_READONLY(variable) || !needs_red_zone(variable) || !owns_storage(*node)) continue;
    request_red_zone(variable);
    mark_addressable(variable);
    resolve_unique_section(variable, 0, 1);
    // Without the suffix, a variable named "rel" would be in the shared section .data.rel.
    set_decl_section_name(variable, (std::string(DECL_SECTION_NAME(variable)) + "_heddle").c_str());
    tree end = fold_build_pointer_plus(fold_convert(ptr_type_node, build_fold_addr_expr(variable)),
                                       DECL_SIZE_UNIT(variable));
    append_to_statement_list(build_call_expr(callee, 2, end, size_int(kRedZoneSize)), &statements);
  }
  if (statements != NULL_TREE) {
    cgraph_build_static_cdtor('I', statements, kRedZoneConstructorPriority);
  }
}

void write_global_red_zones() {
  varpool_node* node = nullptr;
  FOR_EACH_VARIABLE(node) {
    if (!has_red_zone(node->decl)) continue;
    switch_to_section(get_variable_section(node->decl, false));
    assemble_zeros(kRedZoneSize);
  }
}

}  // namespace heddle::compiler
