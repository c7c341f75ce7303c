#include "compiler/wrapper/arguments.h"

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <map>
#include <string_view>
#include <utility>

#include "base/error.h"
#include "base/file.h"

namespace heddle::compiler {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxResponseFileCount = 2000;
constexpr std::string_view kOmitOption = "--heddle-omit=";
constexpr std::string_view kReplaceOption = "--heddle-replace-library=";

// A pattern may end with "*".
bool matches_any(std::string_view argument, std::initializer_list<std::string_view> patterns) {
  return std::ranges::any_of(patterns, [&](std::string_view pattern) {
    return pattern.ends_with('*') ? argument.starts_with(pattern.substr(0, pattern.size() - 1))
                                  : argument == pattern;
  });
}

// White space separates the arguments, except in quotes. A backslash escapes any character.
Arguments parse_response_file(const std::string& text) {
  Arguments arguments;
  bool is_in_argument = false;
  char open_quote = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (open_quote == 0 && std::isspace(static_cast<unsigned char>(character)) != 0) {
      is_in_argument = false;
      continue;
    }
    if (!std::exchange(is_in_argument, true)) arguments.emplace_back();
    if (character == '\\' && index + 1 < text.size()) {
      arguments.back() += text[++index];
    } else if (open_quote == 0 && (character == '"' || character == '\'')) {
      open_quote = character;
    } else if (character == open_quote) {
      open_quote = 0;
    } else {
      arguments.back() += character;
    }
  }
  return arguments;
}

// The runtime needs a dynamic, position-independent executable. The scan at submission needs its
// symbols. Clang's legacy pass manager would not load the plugin. The runtime redirects the
// accesses of accepted races through the PLT.
bool prevents_exploration(std::string_view option) {
  return matches_any(
      option, {"-s", "-static", "--static", "-static-pie", "-static-libstdc++", "-static-libgcc",
               "-no-pie", "-fno-pie", "-fno-PIE", "-fno-pic", "-fno-PIC", "-fno-plt",
               "-flegacy-pass-manager", "-fno-experimental-new-pass-manager"});
}

// The settings of another sanitizer, such as its ignore list, would apply to Heddle's checks.
// Without the reuse of stack slots, GCC does not mark the ends of scopes.
bool removes_checks(std::string_view option) {
  return matches_any(option, {"-fsanitize*", "-fno-sanitize*", "-tsan-*", "-fstack-reuse=*"});
}

// All threads would share the counters.
bool adds_counters(std::string_view option) {
  return matches_any(option, {"--coverage", "-coverage", "-fprofile-arcs", "-ftest-coverage",
                              "-fcondition-coverage", "-fpath-coverage", "-fprofile-generate*",
                              "-fprofile-instr-generate*", "-fcs-profile-generate*",
                              "-fcoverage-mapping", "-fcoverage-mcdc", "-pg"});
}

// Stacks and bug IDs need unwind tables, and DWARF in the binary itself that libdw can read.
// Functions that the linker merges have the source lines of only one of them.
bool loses_locations(std::string_view option) {
  return matches_any(option, {"-gsplit-dwarf*", "-gtoggle", "-gno-inline-line-tables", "-gstabs*",
                              "-gcodeview", "-gz=zstd", "-fno-asynchronous-unwind-tables",
                              "-fno-unwind-tables", "--icf=*", "-Wl,--icf=all", "-Wl,--icf=safe"});
}

bool is_input_or_value(std::string_view argument) {
  return argument == "-" || !argument.starts_with('-');
}

// Whether the file names alone make the compiler precompile all its inputs.
bool has_only_header_inputs(const Arguments& arguments) {
  bool has_header = false;
  std::string_view previous;
  for (const std::string& argument : arguments) {
    if (argument.starts_with("-x")) return false;
    const bool is_value = matches_any(std::exchange(previous, argument),
                                      {"-o", "-I", "-D", "-U", "-L", "-B", "-MF", "-MT", "-MQ",
                                       "-include", "-imacros", "-isystem", "-iquote", "-idirafter",
                                       "-isysroot", "--sysroot", "--param", "-target", "-X*"});
    if (is_value || !is_input_or_value(argument)) continue;
    has_header = matches_any(fs::path(argument).extension().string(),
                             {".h", ".H", ".hh", ".hp", ".hpp", ".HPP", ".hxx", ".h++", ".tcc"});
    if (!has_header) return false;
  }
  return has_header;
}

// Returns an empty path if `argument` cannot be one.
fs::path resolve_path(std::string_view argument) {
  std::error_code error;
  return fs::weakly_canonical(fs::current_path() / argument, error);
}

}  // namespace

Arguments expand_response_files(const Arguments& arguments) {
  Arguments expanded;
  int file_count = 0;
  for (Arguments pending(arguments.rbegin(), arguments.rend()); !pending.empty();) {
    const std::string argument = pending.back();
    pending.pop_back();
    if (!argument.starts_with('@') || !fs::is_regular_file(argument.substr(1))) {
      expanded.push_back(argument);
      continue;
    }
    if (++file_count > kMaxResponseFileCount) {
      throw Error(ErrorCode::kInvalidInput,
                  "too many response files at " + argument + "; check whether it includes itself");
    }
    const Arguments content = parse_response_file(read_file(argument.substr(1)));
    pending.insert(pending.end(), content.rbegin(), content.rend());
  }
  return expanded;
}

Arguments apply_corrections(const Arguments& arguments) {
  Arguments kept;
  std::map<fs::path, std::string> replacements;
  for (const std::string& argument : arguments) {
    if (argument.starts_with(kOmitOption)) {
      const auto match = std::find(kept.rbegin(), kept.rend(), argument.substr(kOmitOption.size()));
      if (match != kept.rend()) kept.erase(std::prev(match.base()));
    } else if (argument.starts_with(kReplaceOption)) {
      const std::string paths = argument.substr(kReplaceOption.size());
      const size_t separator = paths.rfind('|');
      replacements[resolve_path(paths.substr(0, separator))] = paths.substr(separator + 1);
    } else {
      kept.push_back(argument);
    }
  }
  if (replacements.empty()) return kept;
  Arguments corrected;
  for (const std::string& argument : kept) {
    const auto replacement = replacements.find(resolve_path(argument));
    if (replacement == replacements.end()) {
      corrected.push_back(argument);
    } else if (!replacement->second.empty()) {
      corrected.push_back(replacement->second);
    }
  }
  return corrected;
}

Arguments remove_incompatible_options(const Arguments& arguments) {
  Arguments kept;
  for (const std::string& argument : arguments) {
    if (!prevents_exploration(argument) && !removes_checks(argument) && !adds_counters(argument) &&
        !loses_locations(argument)) {
      kept.push_back(argument);
    } else if (!kept.empty() && matches_any(kept.back(), {"-Xlinker", "-Xclang", "-mllvm"})) {
      kept.pop_back();
    }
  }
  return kept;
}

bool may_have_input(const Arguments& arguments) {
  return std::ranges::any_of(arguments, is_input_or_value);
}

bool stops_before_linking(const Arguments& arguments) {
  std::string_view previous;
  const auto selects_earlier_stage = [&previous](std::string_view argument) {
    return std::exchange(previous, argument) != "-Xlinker" &&
           (argument.ends_with(".gch") ||
            matches_any(argument,
                        {"-c", "-S", "-E", "-M", "-MM", "-r", "-fsyntax-only", "--precompile",
                         "c-header", "c++-header", "-xc-header", "-xc++-header"}));
  };
  return std::ranges::any_of(arguments, selects_earlier_stage) || has_only_header_inputs(arguments);
}

}  // namespace heddle::compiler
