// heddle-cc and heddle-c++: run GCC or Clang with instrumentation, and link the runtime.

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "options.h"

namespace {

using Arguments = std::vector<std::string>;

void append_options(Arguments& command, const char* options, const std::string& library_directory) {
  const std::string placeholder = "{lib}";
  std::istringstream list(options);
  for (std::string option; std::getline(list, option, ';');) {
    if (const size_t index = option.find(placeholder); index != std::string::npos) {
      option.replace(index, placeholder.size(), library_directory);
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

// The name decides if it can, which saves a process. A name such as `cc` can be either compiler.
bool is_clang_compiler(const std::filesystem::path& compiler) {
  const std::string name = compiler.filename();
  if (name.find("clang") != std::string::npos) return true;
  if (compiler == DEFAULT_COMPILER) return false;
  return std::system("case $(\"$" COMPILER_VARIABLE
                     "\" --version 2>&1) in *'clang version'*) ;; *) exit 1; esac") == 0;
}

}  // namespace

int main(int argument_count, char** argument_values) {
  Arguments arguments;
  for (int index = 1; index < argument_count; ++index) {
    if (!is_incompatible_option(argument_values[index])) {
      arguments.emplace_back(argument_values[index]);
    } else if (!arguments.empty() && arguments.back() == "-Xlinker") {
      arguments.pop_back();
    }
  }
  const char* configured = std::getenv(COMPILER_VARIABLE);
  const std::filesystem::path compiler =
      configured != nullptr && *configured != 0 ? configured : DEFAULT_COMPILER;
  const std::string library_directory =
      std::filesystem::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib";

  Arguments command{compiler};
  const bool has_input = std::ranges::any_of(arguments, is_input_or_value);
  if (has_input && !stops_before_linking(arguments)) {
    append_options(command, kLinkOptions, library_directory);
    command.insert(command.end(), {"-Xlinker", "-rpath=" + library_directory});
  }
  command.insert(command.end(), arguments.begin(), arguments.end());
  if (has_input) {
    append_options(command, kCommonCompileOptions, library_directory);
    append_options(command, is_clang_compiler(compiler) ? kClangCompileOptions : kGccCompileOptions,
                   library_directory);
  }

  std::vector<char*> pointers;
  for (std::string& argument : command) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  execvp(pointers[0], pointers.data());
  std::fprintf(stderr, "%s: cannot run %s: %s; install it or set " COMPILER_VARIABLE "\n",
               argument_values[0], pointers[0], std::strerror(errno));
  return 2;
}
