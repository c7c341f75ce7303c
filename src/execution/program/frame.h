#pragma once

#include <string>

namespace heddle {

// One function activation in a stack, inlined or not. Unknown parts are empty or 0.
struct Frame {
  std::string function;
  std::string file;
  int line = 0;
  std::string module;                 // The file name of the executable or library.
  bool is_system = false;             // In a system header, a system library or the runtime.
  std::string compilation_directory;  // A relative `file` starts there.
  int function_line = 0;              // Where `function` is defined.
  std::string directory_prefix;       // As in SourceFile.
  // Such as "store::Queue::push". Unlike `function`, it does not depend on inlining, and it has
  // neither parameters nor template arguments.
  std::string qualified_name;

  // The binding stops compiling if it omits a member.
  void visit_fields(auto& visit) {
    auto& [name, path, number, binary, is_in_system, directory, first_line, prefix, scoped_name] =
        *this;
    visit(name, path, number, binary, is_in_system, directory, first_line, prefix, scoped_name);
  }
};

}  // namespace heddle
