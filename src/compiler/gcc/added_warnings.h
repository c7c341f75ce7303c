// Keeps GCC from giving warnings that it does not give without the plugin and the wrappers'
// options.
#pragma once

namespace heddle::compiler {

// Registers the callbacks of the plugin `plugin_name`.
void prevent_added_warnings(const char* plugin_name);

}  // namespace heddle::compiler
