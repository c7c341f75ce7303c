#include "compiler/gcc/added_warnings.h"

#include "compiler/gcc/gcc_headers.h"

namespace heddle::compiler {
namespace {

// The optimizers warn about the code that they see, which includes the paths of the index checks,
// larger frames and other inlining decisions. No list of such warnings holds for all versions.
void inhibit_optimizer_warnings(void* /*event_data*/, void* /*user_data*/) {
#if GCCPLUGIN_VERSION_MAJOR >= 14
  global_dc->m_inhibit_warnings = true;
#else
  global_dc->dc_inhibit_warnings = true;
#endif
}

// The C front end replaces a `const` variable by its value only while optimizing, and the plugin
// has function bodies parsed as with -O0. These warnings depend on knowing that value.
void disable_value_warnings(void* event_data, void* /*user_data*/) {
  tree declaration = static_cast<tree>(event_data);
  if (!lang_GNU_C() || TREE_OPTIMIZATION(optimization_current_node)->x_optimize == 0 ||
      !VAR_P(declaration) || !TREE_READONLY(declaration) ||
      DECL_INITIAL(declaration) == NULL_TREE || !TREE_CONSTANT(DECL_INITIAL(declaration))) {
    return;
  }
  warn_sign_compare = warn_conversion = warn_sign_conversion = warn_float_conversion = 0;
  warn_arith_conv = warn_double_promotion = warn_format_nonliteral = warn_format_security = 0;
  warn_return_type = warn_implicit_fallthrough = 0;
}

}  // namespace

void prevent_added_warnings(const char* plugin_name) {
  register_callback(plugin_name, PLUGIN_FINISH_DECL, disable_value_warnings, nullptr);
  register_callback(plugin_name, PLUGIN_ALL_IPA_PASSES_START, inhibit_optimizer_warnings, nullptr);
}

}  // namespace heddle::compiler
