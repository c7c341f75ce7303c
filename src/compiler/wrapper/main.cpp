// heddle-cc and heddle-c++: run GCC or Clang with instrumentation, and link the runtime.

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "base/subprocess.h"
#include "compiler/wrapper/plugin_cache.h"
#include "options.h"

namespace heddle::compiler {
namespace {

using Arguments = std::vector<std::string>;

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

bool is_one_of(std::string_view argument, std::initializer_list<std::string_view> options) {
  return std::ranges::find(options, argument) != options.end();
}

// The runtime needs a dynamic, position-independent executable without another sanitizer.
// The scan at submission needs its symbols. Clang's legacy pass manager would not load the plugin.
// All threads would share the coverage counters.
bool is_incompatible_option(const std::string& argument) {
  return argument.starts_with("-fsanitize=") || argument.starts_with("-fno-sanitize=") ||
         is_one_of(argument, {"-s", "-static", "-static-pie", "-static-libstdc++", "-static-libgcc",
                              "-no-pie", "-fno-pie", "-fno-PIE", "-fno-pic", "-fno-PIC",
                              "-flegacy-pass-manager", "-fno-experimental-new-pass-manager",
                              "--coverage", "-coverage", "-fprofile-arcs"});
}

bool is_input_or_value(const std::string& argument) {
  return argument == "-" || !argument.starts_with('-');
}

bool stops_before_linking(const Arguments& arguments) {
  std::string_view previous;
  return std::ranges::any_of(arguments, [&previous](std::string_view argument) {
    return std::exchange(previous, argument) != "-Xlinker" &&
           (argument.ends_with(".gch") ||
            is_one_of(argument, {"-c", "-S", "-E", "-M", "-MM", "-r", "-fsyntax-only", "c-header",
                                 "c++-header", "-xc-header", "-xc++-header"}));
  });
}

Arguments remove_incompatible_options(const Arguments& all_arguments) {
  Arguments arguments;
  for (const std::string& argument : all_arguments) {
    if (!is_incompatible_option(argument)) {
      arguments.push_back(argument);
    } else if (!arguments.empty() && arguments.back() == "-Xlinker") {
      arguments.pop_back();
    }
  }
  return arguments;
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

void run_compiler(const Arguments& arguments) {
  const Compiler compiler = select_compiler();
  const std::string library_directory = get_executable_path().parent_path().parent_path() / "lib";
  if (arguments == Arguments{"--print-heddle-plugin"}) {
    std::puts(provide_plugin(compiler, library_directory).c_str());
    return;
  }

  std::map<std::string, std::string> values = {{"{lib}", library_directory}};
  Arguments command{compiler.command};
  const bool has_input = std::ranges::any_of(arguments, is_input_or_value);
  if (has_input && !stops_before_linking(arguments)) {
    append_options(command, kLinkOptions, values);
    command.insert(command.end(), {"-Xlinker", "-rpath=" + library_directory});
  }
  command.insert(command.end(), arguments.begin(), arguments.end());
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
    run_compiler(
        remove_incompatible_options({argument_values + 1, argument_values + argument_count}));
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s: %s\n", argument_values[0], error.what());
    return 2;
  }
}
