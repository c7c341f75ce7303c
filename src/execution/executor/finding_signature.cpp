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

// Parameter lists and the numbers of lambdas change with unrelated edits.
std::string remove_parameter_list(std::string function) {
  constexpr std::string_view kAnonymousNamespace = "(anonymous namespace)::";
  for (size_t index = 0; (index = function.find(kAnonymousNamespace)) != std::string::npos;) {
    function.erase(index, kAnonymousNamespace.size());
  }
  return function.substr(0, function.find('('));
}

// Replaces each "log.h:88" in `location` by the file and the function.
std::multiset<std::string> list_location_functions(
    const std::string& location, const std::map<std::string, std::string>& functions_by_line) {
  std::multiset<std::string> functions;
  for (size_t begin = 0; begin < location.size();) {
    const size_t end = std::min(location.find(", ", begin), location.size());
    const std::string line = location.substr(begin, end - begin);
    const auto function = functions_by_line.find(line);
    functions.insert(remove_line_numbers(line) + " " +
                     (function != functions_by_line.end() ? function->second : ""));
    begin = end + 2;
  }
  return functions;
}

}  // namespace

std::string compute_finding_signature(const Finding& finding, const runtime_api::RawFinding& raw,
                                      Symbolizer& symbolizer) {
  std::map<std::string, std::string> functions_by_line;
  std::set<std::string> variables;
  for (const runtime_api::FindingSite& site : raw.sites) {
    for (const Frame& frame : symbolizer.resolve_stack(site.stack)) {
      functions_by_line.emplace(format_location({&frame, 1}),
                                remove_parameter_list(frame.function));
    }
    // A suffix such as ".2" numbers the static variables of a file.
    const std::string variable = symbolizer.find_symbol_name(site.object);
    if (!variable.empty()) variables.insert(variable.substr(0, variable.find('.')));
  }
  // Other messages hold values, which depend on the schedule.
  const bool is_expression = finding.message.starts_with("assertion failed: ");
  const std::multiset<std::string> functions =
      list_location_functions(finding.location, functions_by_line);
  return compute_content_hash(fmt::format("{}\n{}\n{}\n{}", get_outcome_name(finding.kind),
                                          fmt::join(functions, ","), fmt::join(variables, ","),
                                          is_expression ? finding.message : ""))
      .substr(0, kSignatureLength);
}

}  // namespace heddle
