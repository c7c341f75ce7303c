// heddle-cc and heddle-c++: run GCC or Clang with instrumentation, and link the runtime.

#include <cstdio>
#include <cstdlib>
#include <map>
#include <sstream>
#include <string>

#include "base/error.h"
#include "base/file.h"
#include "base/subprocess.h"
#include "compiler/wrapper/arguments.h"
#include "compiler/wrapper/plugin_cache.h"
#include "options.h"

namespace heddle::compiler {
namespace {

// As the first argument, it makes the second one the compiler. CMake calls a launcher that way.
constexpr std::string_view kLauncherOption = "--heddle-launch";

void append_options(Arguments& command, const char* options,
                    const std::map<std::string, std::string>& placeholder_values) {
  std::istringstream list(options);
  for (std::string option; std::getline(list, option, ';');) {
    for (const auto& [placeholder, value] : placeholder_values) {
      if (const size_t index = option.find(placeholder); index != std::string::npos) {
        option.replace(index, placeholder.size(), value);
        break;
      }
    }
    command.push_back(option);
  }
}

Compiler select_compiler() {
  const char* configured = std::getenv(COMPILER_VARIABLE);
  try {
    return identify_compiler(configured != nullptr && *configured != 0 ? configured
                                                                       : DEFAULT_COMPILER);
  } catch (const Error& error) {
    throw Error(error.get_code(),
                error.what() + std::string("; install it or set " COMPILER_VARIABLE));
  }
}

void run_compiler(const Compiler& compiler, const Arguments& given_arguments) {
  const Arguments expanded_arguments = expand_response_files(given_arguments);
  const Arguments arguments = remove_incompatible_options(apply_corrections(expanded_arguments));
  const std::string library_directory = get_executable_path().parent_path().parent_path() / "lib";
  if (arguments == Arguments{"--print-heddle-plugin"}) {
    std::puts(provide_plugin(compiler, library_directory).c_str());
    return;
  }

  std::map<std::string, std::string> values = {{"{lib}", library_directory}};
  Arguments command{compiler.command};
  const bool has_input = may_have_input(arguments);
  if (has_input && !stops_before_linking(arguments)) {
    append_options(command, kLinkOptions, values);
    command.insert(command.end(), {"-Xlinker", "-rpath=" + library_directory});
  }
  // A response file may be too long for a command line, so it stays unless it has to change.
  const Arguments& passed = arguments == expanded_arguments ? given_arguments : arguments;
  command.insert(command.end(), passed.begin(), passed.end());
  if (has_input) {
    values["{plugin}"] = provide_plugin(compiler, library_directory);
    append_options(command, kCommonCompileOptions, values);
    append_options(command, compiler.is_clang ? kClangCompileOptions : kGccCompileOptions, values);
  }
  execute_program(command);
}

}  // namespace
}  // namespace heddle::compiler

int main(int argument_count, char** argument_values) {
  using namespace heddle::compiler;
  try {
    char** const end = argument_values + argument_count;
    if (argument_count > 2 && argument_values[1] == kLauncherOption) {
      run_compiler(identify_compiler(argument_values[2]), {argument_values + 3, end});
    } else {
      run_compiler(select_compiler(), {argument_values + 1, end});
    }
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", argument_values[0], error.what());
    return 2;
  }
}
