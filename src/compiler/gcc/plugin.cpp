// A GCC plugin that completes the instrumentation of GCC's ThreadSanitizer pass.

#include "compiler/assembly_rewriter.h"
#include "compiler/assertion_records.h"
#include "compiler/gcc/added_warnings.h"
#include "compiler/gcc/index_checks.h"
#include "compiler/gcc/scope_marks.h"
#include "compiler/gcc/statement_checks.h"
#include "compiler/source_section.h"
#include "runtime_api/markers.h"
// Must be last.
#include "compiler/gcc/red_zones.h"
#include "compiler/gcc/scope_starts.h"

// Only the C and C++ front ends define this.
extern cpp_reader* parse_in __attribute__((weak));

namespace {

constexpr pass_data kPassData = {.type = GIMPLE_PASS,
                                 .name = "heddle",
                                 .tv_id = TV_NONE,
                                 .properties_required = PROP_ssa | PROP_cfg,
                                 .todo_flags_finish = TODO_update_ssa};

// No attribute of the source can have a space in its name.
constexpr const char* kUnsanitizedAttribute = "heddle unsanitized";

bool is_instrumenting() { return (flag_sanitize & SANITIZE_THREAD) != 0; }

// A function with no_sanitize("thread") is instrumented too, since its accesses are steps. Until
// inlining has ended, it keeps that attribute, which separates it from its callers and callees.
void replace_no_sanitize_attribute(tree function) {
  if (sanitize_flags_p(SANITIZE_THREAD, function)) return;
  DECL_ATTRIBUTES(function) =
      tree_cons(get_identifier(kUnsanitizedAttribute), NULL_TREE,
                remove_attribute("no_sanitize", copy_list(DECL_ATTRIBUTES(function))));
}

std::set<const char*> source_paths;

// Adds the file of `statement`, and those of the calls through which it was inlined.
void collect_source_paths(const gimple* statement) {
  source_paths.insert(LOCATION_FILE(gimple_location(statement)));
  for (tree scope = gimple_block(statement); scope != NULL_TREE && TREE_CODE(scope) == BLOCK;
       scope = BLOCK_SUPERCONTEXT(scope)) {
    source_paths.insert(LOCATION_FILE(BLOCK_SOURCE_LOCATION(scope)));
  }
}

void write_source_section() {
  source_paths.erase(nullptr);
  if (source_paths.empty()) return;
  heddle::compiler::SourceSection section;
  const std::string directory = remap_debug_filename(get_src_pwd());
  for (const char* path : source_paths)
    section.add_file(path, directory, remap_debug_filename(path));
  fputs(section.format_assembly().c_str(), asm_out_file);
}

// Empty unless this process preprocesses the file.
std::optional<heddle::compiler::AssertionRecords> assertion_records;

template <bool kIsDefinition>
struct MacroObserver {
  static inline void (*previous_callback)(cpp_reader*, location_t, cpp_hashnode*) = nullptr;

  static void record_directive(cpp_reader* reader, location_t location, cpp_hashnode* macro) {
    assertion_records->record_macro(reinterpret_cast<const char*>(NODE_NAME(macro)), kIsDefinition);
    if (previous_callback != nullptr) previous_callback(reader, location, macro);
  }
};

void observe_macros(void* /*event_data*/, void* /*user_data*/) {
  if (&parse_in == nullptr || parse_in == nullptr || cpp_get_options(parse_in)->preprocessed != 0) {
    return;
  }
  assertion_records.emplace();
  cpp_callbacks& callbacks = *cpp_get_callbacks(parse_in);
  MacroObserver<true>::previous_callback =
      std::exchange(callbacks.define, MacroObserver<true>::record_directive);
  MacroObserver<false>::previous_callback =
      std::exchange(callbacks.undef, MacroObserver<false>::record_directive);
}

void write_assertion_records() {
  if (!assertion_records) return;
  fputs(assertion_records->format_assembly(remap_macro_filename(main_input_filename)).c_str(),
        asm_out_file);
}

class InstrumentationPass final : public gimple_opt_pass {
 public:
  explicit InstrumentationPass(bool is_for_optimized_code)
      : gimple_opt_pass(kPassData, g), is_for_optimized_code_(is_for_optimized_code) {}

  opt_pass* clone() override { return new InstrumentationPass(is_for_optimized_code_); }

  bool gate(function* /*body*/) override {
    return is_for_optimized_code_ == (optimize != 0) && is_instrumenting();
  }

  unsigned execute(function* body) override {
    initialize_sanitizer_builtins();
    basic_block block = nullptr;
    FOR_EACH_BB_FN(block, body) {
      for (auto iterator = gsi_start_bb(block); !gsi_end_p(iterator); gsi_next(&iterator)) {
        collect_source_paths(gsi_stmt(iterator));
        heddle::compiler::instrument_statement(iterator);
      }
    }
    gsi_commit_edge_inserts();
    heddle::compiler::mark_variable_scopes(body);
    gsi_commit_edge_inserts();
    return 0;
  }

 private:
  bool is_for_optimized_code_;
};

constexpr pass_data kSourcePassData = {.type = GIMPLE_PASS,
                                       .name = "heddle_source",
                                       .tv_id = TV_NONE,
                                       .properties_required = PROP_ssa | PROP_cfg,
                                       .todo_flags_finish = TODO_update_ssa};

// Runs before any optimization.
class SourcePass final : public gimple_opt_pass {
 public:
  SourcePass() : gimple_opt_pass(kSourcePassData, g) {}

  bool gate(function* /*body*/) override { return is_instrumenting(); }

  unsigned execute(function* body) override {
    heddle::compiler::flag_irregular_scopes(body);
    heddle::compiler::check_array_indexes(body);
    heddle::compiler::announce_sync_builtins(body);
    return 0;
  }
};

constexpr pass_data kScopePassData = {.type = GIMPLE_PASS,
                                      .name = "heddle_scopes",
                                      .tv_id = TV_NONE,
                                      .properties_required = PROP_ssa | PROP_cfg,
                                      .todo_flags_finish = TODO_update_ssa};

class ScopeStartPass final : public gimple_opt_pass {
 public:
  ScopeStartPass() : gimple_opt_pass(kScopePassData, g) {}

  bool gate(function* /*body*/) override { return is_instrumenting(); }

  unsigned execute(function* body) override {
    replace_no_sanitize_attribute(body->decl);
    heddle::compiler::insert_scope_starts(body);
    return 0;
  }
};

constexpr pass_data kRedZonePassData = {.type = GIMPLE_PASS,
                                        .name = "heddle_red_zones",
                                        .tv_id = TV_NONE,
                                        .properties_required = PROP_ssa | PROP_cfg};

class RedZonePass final : public gimple_opt_pass {
 public:
  RedZonePass() : gimple_opt_pass(kRedZonePassData, g) {}

  unsigned execute(function* body) override {
    heddle::compiler::enlarge_local_variables(body);
    return 0;
  }
};

void finish_interprocedural_passes(void* /*event_data*/, void* /*user_data*/) {
  if (!seen_error()) heddle::compiler::prepare_global_red_zones();
}

void finish_unit(void* /*event_data*/, void* /*user_data*/) {
  heddle::compiler::write_global_red_zones();
  write_source_section();
  write_assertion_records();
}

void (*write_target_epilogue)(FILE*) = nullptr;

// The marker follows the function's last instruction, so it never runs.
void write_marked_epilogue(FILE* output) {
  write_target_epilogue(output);
  if (!is_instrumenting()) return;
  using heddle::compiler::format_marker;
  fputs(format_marker(heddle::instrumentation::kFunction).c_str(), output);
  if (lookup_attribute(kUnsanitizedAttribute, DECL_ATTRIBUTES(current_function_decl)) !=
      NULL_TREE) {
    fputs(format_marker(heddle::instrumentation::kUnsanitizedFunction).c_str(), output);
  }
}

void (*select_target_function)(tree) = nullptr;

// While optimizing, the front end folds `p->a == 1 && p->b == 2` into one load of both members,
// which gives false races. No option prevents that, so function bodies are parsed as with -O0.
void select_function(tree declaration) {
  optimize = TREE_OPTIMIZATION(optimization_current_node)->x_optimize;
  select_target_function(declaration);
  if (declaration != NULL_TREE && symtab->state == PARSING) optimize = 0;
}

// From GCC 15, ifcombine merges those loads instead. ethread is the only pass before ScopeStartPass
// that redirects the edges of a loop.
void override_gate(void* is_enabled, void* /*user_data*/) {
  const auto is_pass = [](const char* name) { return strcmp(current_pass->name, name) == 0; };
  if ((GCCPLUGIN_VERSION_MAJOR >= 15 && is_pass("ifcombine")) ||
      (is_pass("ethread") && heddle::compiler::may_repeat_scope(cfun))) {
    *static_cast<bool*>(is_enabled) = false;
  }
}

}  // namespace

int plugin_is_GPL_compatible;  // NOLINT(readability-identifier-naming): GCC requires this symbol.

int plugin_init(plugin_name_args* plugin_info, plugin_gcc_version* version) {
  if (strcmp(version->basever, gcc_version.basever) != 0) {
    error("Heddle%'s plugin was built for GCC %s, but this is GCC %s; configure the build again",
          gcc_version.basever, version->basever);
    return 1;
  }
  for (const bool is_optimized : {false, true}) {
    register_pass_info pass = {new InstrumentationPass(is_optimized),
                               is_optimized ? "tsan" : "tsan0", 0, PASS_POS_INSERT_AFTER};
    register_callback(plugin_info->base_name, PLUGIN_PASS_MANAGER_SETUP, nullptr, &pass);
  }
  for (register_pass_info pass :
       {register_pass_info{new SourcePass, "ssa", 1, PASS_POS_INSERT_AFTER},
        register_pass_info{new ScopeStartPass, "adjust_alignment", 1, PASS_POS_INSERT_AFTER},
        register_pass_info{new RedZonePass, "optimized", 1, PASS_POS_INSERT_AFTER}}) {
    register_callback(plugin_info->base_name, PLUGIN_PASS_MANAGER_SETUP, nullptr, &pass);
  }
  register_callback(plugin_info->base_name, PLUGIN_OVERRIDE_GATE, override_gate, nullptr);
  register_callback(plugin_info->base_name, PLUGIN_START_UNIT, observe_macros, nullptr);
  register_callback(plugin_info->base_name, PLUGIN_FINISH_UNIT, finish_unit, nullptr);
  register_callback(plugin_info->base_name, PLUGIN_ALL_IPA_PASSES_END,
                    finish_interprocedural_passes, nullptr);
  heddle::compiler::prevent_added_warnings(plugin_info->base_name);
  select_target_function = std::exchange(targetm.set_current_function, select_function);
  write_target_epilogue = std::exchange(targetm.asm_out.function_epilogue, write_marked_epilogue);
  return 0;
}
