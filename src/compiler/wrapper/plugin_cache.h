// A plugin works only in the exact compiler build whose headers it was compiled with. The
// installation has plugins for the compilers that built it. Others are built on first use.
#pragma once

#include <filesystem>
#include <string>

namespace heddle::compiler {

struct Compiler {
  std::string command;
  bool is_clang = false;
  int major_version = 0;
  std::string build_name;  // The same for the C and the C++ driver.
};

// Runs `command --version`. Throws Error unless that is a supported compiler.
Compiler identify_compiler(const std::string& command);

// Returns the path of the plugin for `compiler`. Throws Error if it cannot be built. Concurrent
// processes build it once.
std::filesystem::path provide_plugin(const Compiler& compiler,
                                     const std::filesystem::path& library_directory);

}  // namespace heddle::compiler
