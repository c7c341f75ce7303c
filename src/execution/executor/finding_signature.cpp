#include "execution/executor/finding_signature.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/hash.h"
#include "search/schedule/outcome.h"
#include "search/schedule/signature.h"

namespace heddle {
namespace {

// Parameter lists change with unrelated edits.
std::string remove_parameter_list(std::string function) {
  constexpr std::string_view kAnonymousNamespace = "(anonymous namespace)::";
  for (size_t index = 0; (index = function.find(kAnonymousNamespace)) != std::string::npos;) {
    function.erase(index, kAnonymousNamespace.size());
  }
  return function.substr(0, function.find('('));
}

// The name of a lambda depends on whether it is inlined, and its number on the other lambdas.
bool is_lambda(const std::string& function) {
  return function.starts_with("operator()") || function.find("::operator()") != std::string::npos;
}

std::string identify_frame(const Frame& frame, Symbolizer& symbolizer) {
  const bool has_name = !frame.function.empty() && !is_lambda(frame.function);
  std::string name = has_name ? remove_parameter_list(frame.function) : "";
  const SourceFile* file = symbolizer.find_source_file(frame);
  if (file == nullptr) return name;
  if (!has_name) name = file->identify_definition(frame.line);
  return name + " " + file->identify_line(frame.line, has_name ? frame.function_line : 0);
}

}  // namespace

std::string compute_finding_signature(const runtime_api::RawFinding& raw,
                                      const FindingLocation& location, Symbolizer& symbolizer) {
  std::multiset<std::string> lines;
  for (const Frame& frame : location.frames) {
    lines.insert(remove_line_numbers(format_location({&frame, 1})) +
                 identify_frame(frame, symbolizer));
  }
  if (lines.empty()) lines.insert(remove_line_numbers(location.text));
  std::set<std::string> variables;
  for (const runtime_api::FindingSite& site : raw.sites) {
    // A suffix such as ".2" numbers the static variables of a file.
    const std::string variable = symbolizer.find_symbol_name(site.object);
    if (!variable.empty()) variables.insert(variable.substr(0, variable.find('.')));
  }
  // Other messages hold values, which depend on the schedule.
  const bool is_expression = raw.message.starts_with("assertion failed: ");
  return compute_content_hash(fmt::format("{}\n{}\n{}\n{}", get_outcome_name(raw.kind),
                                          fmt::join(lines, ","), fmt::join(variables, ","),
                                          is_expression ? raw.message : ""))
      .substr(0, kSignatureLength)
      .append(kSignatureVersion);
}

}  // namespace heddle
