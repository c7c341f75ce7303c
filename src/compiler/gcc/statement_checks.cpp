#include "compiler/gcc/statement_checks.h"

#include "compiler/assembly_rewriter.h"
#include "compiler/vector_intrinsics.h"
#include "runtime_api/lane_layout.h"
// Must be last.
#include "compiler/gcc/insertion.h"

namespace heddle::compiler {
namespace {

// Whether `operand` is an object in memory that another thread can reach.
bool is_shared_object(tree operand) {
  if (operand == NULL_TREE || int_size_in_bytes(TREE_TYPE(operand)) <= 0 ||
      is_empty_type(TREE_TYPE(operand)) || TREE_CODE(operand) == BIT_FIELD_REF ||
      (TREE_CODE(operand) == COMPONENT_REF && DECL_BIT_FIELD(TREE_OPERAND(operand, 1)))) {
    return false;
  }
  tree base = get_base_address(operand);
  if (VAR_P(base) && DECL_HARD_REGISTER(base)) return false;
  return TREE_CODE(base) == MEM_REF ||
         (DECL_P(base) && (is_global_var(base) || may_be_aliased(base)));
}

// A constructor, which is instrumented itself, copies the types that are TREE_ADDRESSABLE.
bool is_shared_structure(tree operand) {
  return is_shared_object(operand) && AGGREGATE_TYPE_P(TREE_TYPE(operand)) &&
         !TREE_ADDRESSABLE(TREE_TYPE(operand));
}

gimple_seq build_range_check(bool is_write, tree pointer, tree type) {
  gimple_seq statements = nullptr;
  tree address = force_gimple_operand(unshare_expr(pointer), &statements, true, NULL_TREE);
  tree size = build_int_cst(ptrdiff_type_node, int_size_in_bytes(type));
  tree callback =
      builtin_decl_implicit(is_write ? BUILT_IN_TSAN_WRITE_RANGE : BUILT_IN_TSAN_READ_RANGE);
  gimple_seq_add_stmt_without_update(&statements, gimple_build_call(callback, 2, address, size));
  return statements;
}

gimple_seq build_object_check(bool is_write, tree object) {
  mark_addressable(object);
  return build_range_check(is_write, build_fold_addr_expr(object), TREE_TYPE(object));
}

void instrument_structure_copies(gimple_stmt_iterator& iterator, gcall* call) {
  for (unsigned index = 0; index < gimple_call_num_args(call); ++index) {
    tree argument = gimple_call_arg(call, index);
    if (is_shared_structure(argument)) insert_before(iterator, build_object_check(false, argument));
  }
  if (!is_shared_structure(gimple_call_lhs(call))) return;
  gimple_call_set_tail(call, false);
  insert_after(iterator, build_object_check(true, gimple_call_lhs(call)));
}

bool is_write_callback(const gimple* statement) {
  if (statement == nullptr || !is_gimple_call(statement)) return false;
  tree callee = gimple_call_fndecl(statement);
  if (callee == NULL_TREE || !fndecl_built_in_p(callee, BUILT_IN_NORMAL)) return false;
  const std::string_view name = IDENTIFIER_POINTER(DECL_NAME(callee));
  return name.starts_with("__builtin___tsan_") && name.find("write") != std::string_view::npos;
}

// A store to a bit-field loads and stores the bytes that the field fills only in part, but has one
// callback. To expose a lost update, this loads those bytes before the write callback and stores
// them after it. The original statement then inserts the field's bits.
void split_bit_field_store(gimple_stmt_iterator& iterator) {
  tree target = gimple_assign_lhs(gsi_stmt(iterator));
  if (TREE_CODE(target) != COMPONENT_REF) return;
  tree object = TREE_OPERAND(target, 0);
  tree field = TREE_OPERAND(target, 1);
  if (DECL_BIT_FIELD_TYPE(field) == NULL_TREE || !tree_fits_shwi_p(bit_position(field)) ||
      !is_shared_object(object)) {
    return;
  }
  const HOST_WIDE_INT start_bit = int_bit_position(field);
  std::set<HOST_WIDE_INT> byte_offsets;
  for (const HOST_WIDE_INT bit : {start_bit, start_bit + tree_to_shwi(DECL_SIZE(field))}) {
    if (bit % BITS_PER_UNIT != 0) byte_offsets.insert(bit / BITS_PER_UNIT);
  }
  gimple_stmt_iterator callback = iterator;
  gsi_prev(&callback);
  if (byte_offsets.empty() || !is_write_callback(gsi_stmt(callback))) return;

  mark_addressable(object);
  gimple_seq statements = nullptr;
  tree address = force_gimple_operand(build_fold_addr_expr(unshare_expr(object)), &statements, true,
                                      NULL_TREE);
  tree address_copy = make_ssa_name(TREE_TYPE(address));
  gimple_seq_add_stmt_without_update(&statements, gimple_build_assign(address_copy, address));
  insert_before(callback, statements);
  const HOST_WIDE_INT first_offset = *byte_offsets.begin();
  tree range_type =
      build_array_type_nelts(char_type_node, *byte_offsets.rbegin() - first_offset + 1);
  insert_before(callback,
                build_range_check(false, fold_build_pointer_plus_hwi(address_copy, first_offset),
                                  range_type));
  for (const HOST_WIDE_INT offset : byte_offsets) {
    tree byte = build2(MEM_REF, build_qualified_type(char_type_node, TYPE_QUAL_VOLATILE),
                       address_copy, build_int_cst(build_pointer_type(char_type_node), offset));
    TREE_THIS_VOLATILE(byte) = 1;
    TREE_SIDE_EFFECTS(byte) = 1;
    TREE_THIS_NOTRAP(byte) = 1;  // With -fnon-call-exceptions, it must not end the basic block.
    tree value = make_ssa_name(char_type_node);
    gimple* load = gimple_build_assign(value, byte);
    gimple* store = gimple_build_assign(unshare_expr(byte), value);
    insert_before(callback, load);
    insert_before(iterator, store);
    // suppress_warning would also affect the other statements at this source location.
    load->no_warning = 1;
    store->no_warning = 1;
  }
}

// GCC would expand these functions after the instrumentation. The runtime checks a real call.
void keep_library_call(gcall* call) {
  static constexpr std::array kExpandedFunctions{
      BUILT_IN_MEMCPY, BUILT_IN_MEMMOVE, BUILT_IN_MEMPCPY, BUILT_IN_MEMSET, BUILT_IN_STPCPY,
      BUILT_IN_STRCPY, BUILT_IN_STRLEN,  BUILT_IN_STRNCPY, BUILT_IN_MEMCMP, BUILT_IN_MEMCMP_EQ};
  tree callee = gimple_call_fndecl(call);
  if (std::ranges::count(kExpandedFunctions, DECL_FUNCTION_CODE(callee)) == 0) return;
  const char* name = DECL_FUNCTION_CODE(callee) == BUILT_IN_MEMCMP_EQ
                         ? "memcmp"
                         : IDENTIFIER_POINTER(DECL_ASSEMBLER_NAME(callee));
  gimple_call_set_fndecl(call, declare_leaf_function(name, TREE_TYPE(callee)));
  // The points-to analysis has left the operands out of the sets that a builtin uses and clobbers.
  gimple_call_reset_alias_info(call);
  update_stmt(call);
}

VectorShape get_vector_shape(tree type) {
  if (!VECTOR_TYPE_P(type)) return {};
  const auto lane_size = static_cast<unsigned>(int_size_in_bytes(TREE_TYPE(type)));
  return {static_cast<unsigned>(int_size_in_bytes(type)) / lane_size, lane_size};
}

// Returns the address of a copy of `value`.
tree store_in_temporary(gimple_stmt_iterator& iterator, tree value) {
  tree temporary = create_tmp_var(TREE_TYPE(value));
  mark_addressable(temporary);
  insert_before(iterator, gimple_build_assign(temporary, value));
  return build_fold_addr_expr(temporary);
}

void instrument_vector_access(gimple_stmt_iterator& iterator, gcall* call, std::string_view name,
                              const IntrinsicSignature& signature) {
  tree pointer = gimple_call_arg(call, signature.pointer);
  tree data_type = signature.is_write ? TREE_TYPE(gimple_call_arg(call, signature.data))
                                      : gimple_call_return_type(call);
  if (signature.mask == IntrinsicSignature::kAbsent) {
    return insert_before(iterator, build_range_check(signature.is_write, pointer, data_type));
  }
  tree mask = gimple_call_arg(call, signature.mask);
  MaskedAccess access{name, signature.is_write, get_vector_shape(data_type),
                      get_vector_shape(TREE_TYPE(mask))};
  tree indexes_address = null_pointer_node;
  if (signature.indexes != IntrinsicSignature::kAbsent) {
    tree indexes = gimple_call_arg(call, signature.indexes);
    tree scale = gimple_call_arg(call, signature.scale);
    if (!tree_fits_uhwi_p(scale)) {
      return error_at(gimple_location(call), "the scale must be the constant 1, 2, 4 or 8");
    }
    access.indexes = get_vector_shape(TREE_TYPE(indexes));
    access.scale = tree_to_uhwi(scale);
    indexes_address = store_in_temporary(iterator, indexes);
  }
  tree callback_type = build_function_type_list(void_type_node, ptr_type_node, ptr_type_node,
                                                ptr_type_node, uint64_type_node, NULL_TREE);
  tree callback = build_fn_decl(instrumentation::kCheckLanesFunction, callback_type);
  tree mask_address = store_in_temporary(iterator, mask);
  tree layout = build_int_cstu(uint64_type_node, encode_lane_layout(access));
  insert_before(iterator, gimple_build_call(callback, 4, unshare_expr(pointer), mask_address,
                                            indexes_address, layout));
}

void instrument_machine_builtin(gimple_stmt_iterator& iterator, gcall* call) {
  tree callee = gimple_call_fndecl(call);
  std::vector<tree> types;
  for (tree list = TYPE_ARG_TYPES(TREE_TYPE(callee)); list != NULL_TREE; list = TREE_CHAIN(list)) {
    types.push_back(TREE_VALUE(list));
  }
  const auto is_pointer = [&](size_t index) {
    return index < types.size() && POINTER_TYPE_P(types[index]);
  };
  const std::string_view name = IDENTIFIER_POINTER(DECL_NAME(callee));
  for (const FixedAccess& access : list_fixed_accesses(name)) {
    tree address =
        fold_build_pointer_plus_hwi(gimple_call_arg(call, access.pointer), access.offset);
    insert_before(iterator, build_range_check(access.is_write, address,
                                              build_array_type_nelts(char_type_node, access.size)));
  }
  const IntrinsicSignature* signature = find_intrinsic_signature(name);
  if (signature != nullptr && is_pointer(signature->pointer)) {
    return instrument_vector_access(iterator, call, name, *signature);
  }
  // The others, such as streaming stores, access the whole object that a parameter points to.
  for (size_t index = 0; index < types.size(); ++index) {
    if (!is_pointer(index) || VOID_TYPE_P(TREE_TYPE(types[index]))) continue;
    tree object_type = TREE_TYPE(types[index]);
    insert_before(iterator, build_range_check(!TYPE_READONLY(object_type),
                                              gimple_call_arg(call, index), object_type));
  }
}

void instrument_assembly(gimple_stmt_iterator& iterator, gasm* assembly) {
  AssemblyStatement statement{.text = gimple_asm_string(assembly),
                              .syntax = {TemplateSyntax::kGcc, ix86_asm_dialect == ASM_INTEL},
                              .is_volatile = gimple_asm_volatile_p(assembly),
                              .may_use_avx512 = TARGET_AVX512F};
  const unsigned output_count = gimple_asm_noutputs(assembly);
  const unsigned operand_count = output_count + gimple_asm_ninputs(assembly);
  for (unsigned index = 0; index < operand_count; ++index) {
    const bool is_output = index < output_count;
    tree operand = is_output ? gimple_asm_output_op(assembly, index)
                             : gimple_asm_input_op(assembly, index - output_count);
    statement.constraints.emplace_back(TREE_STRING_POINTER(TREE_VALUE(TREE_PURPOSE(operand))));
    if (!is_shared_object(TREE_VALUE(operand)) || !needs_operand_check(statement, index)) continue;
    const auto insert_check = is_output ? insert_after : insert_before;
    insert_check(iterator, build_object_check(is_output, TREE_VALUE(operand)));
  }
  if (const auto text = rewrite_assembly_template(statement)) {
    assembly->string = ggc_strdup(text->c_str());
  }
}

}  // namespace

void announce_sync_builtins(function* body) {
  basic_block block = nullptr;
  FOR_EACH_BB_FN(block, body) {
    for (auto iterator = gsi_start_bb(block); !gsi_end_p(iterator); gsi_next(&iterator)) {
      gimple* statement = gsi_stmt(iterator);
      if (!gimple_call_builtin_p(statement, BUILT_IN_NORMAL)) continue;
      const std::string_view name = IDENTIFIER_POINTER(DECL_NAME(gimple_call_fndecl(statement)));
      if (!name.starts_with("__sync_") || name == "__sync_synchronize") continue;
      tree callee = declare_leaf_function("__heddle_announce_sync_builtin",
                                          build_function_type_list(void_type_node, NULL_TREE));
      insert_before(iterator, gimple_build_call(callee, 0));
    }
  }
}

void instrument_statement(gimple_stmt_iterator& iterator) {
  if (auto* assembly = dyn_cast<gasm*>(gsi_stmt(iterator))) instrument_assembly(iterator, assembly);
  if (is_gimple_assign(gsi_stmt(iterator))) split_bit_field_store(iterator);
  auto* call = dyn_cast<gcall*>(gsi_stmt(iterator));
  if (call == nullptr || gimple_call_internal_p(call)) return;
  instrument_structure_copies(iterator, call);
  tree callee = gimple_call_fndecl(call);
  if (callee == NULL_TREE) return;
  if (fndecl_built_in_p(callee, BUILT_IN_NORMAL)) keep_library_call(call);
  if (fndecl_built_in_p(callee, BUILT_IN_MD)) instrument_machine_builtin(iterator, call);
}

}  // namespace heddle::compiler
