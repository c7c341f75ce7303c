#include "execution/executor/finding_signature.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "base/hash.h"
#include "search/schedule/outcome.h"
#include "search/schedule/signature.h"

namespace heddle {
namespace {

// Catch2 and doctest number the functions, classes and namespaces of a file's test cases.
std::string remove_generated_names(const std::string& name) {
  static const std::regex kGeneratedName(R"((DOCTEST_ANON|CATCH2_INTERNAL|C_A_T_C_H)_\w{1,80})");
  return std::regex_replace(name, kGeneratedName, "");
}

struct FrameIdentity {
  std::string function;
  std::string line;       // Tells equal lines apart.
  std::string line_hash;  // Empty if the text of the line is unknown.
};

FrameIdentity identify_frame(const Frame& frame, Symbolizer& symbolizer) {
  const SourceFile* file = symbolizer.find_source_file(frame);
  if (file == nullptr || file->get_line_hash(frame.line).empty()) {
    return {frame.qualified_name, format_location({&frame, 1})};
  }
  // A lambda has no name, so its enclosing definition identifies it. The first line of any other
  // function tells its overloads apart.
  const bool has_name =
      !frame.qualified_name.empty() && frame.qualified_name.find("operator()") == std::string::npos;
  // A directory's name may be that of the checkout, so it counts only where the text is ambiguous.
  const std::string directory = symbolizer.get_source_files().has_duplicate_line(*file, frame.line)
                                    ? file->directory_prefix
                                    : "";
  return {has_name
              ? fmt::format("{} {}", frame.qualified_name, file->get_line_hash(frame.function_line))
              : std::string(file->identify_definition(frame.line)),
          directory + file->path.filename().string() + ":" +
              file->identify_line(frame.line, has_name ? frame.function_line : 0),
          std::string(file->get_line_hash(frame.line))};
}

// Returns the asserted expression and the global variables. Other messages hold values, which
// depend on the schedule.
std::string identify_subject(const runtime_api::RawFinding& raw, Symbolizer& symbolizer) {
  std::set<std::string> parts;
  for (const runtime_api::FindingSite& site : raw.sites) {
    // A suffix such as ".2" numbers the static variables of a file, and "+8" is a member's offset.
    const std::string variable = symbolizer.find_symbol_name(site.object);
    if (!variable.empty()) parts.insert(variable.substr(0, variable.find_first_of(".+")));
  }
  if (raw.message.starts_with("assertion failed: ")) {
    std::string expression = raw.message;
    std::erase(expression, ' ');
    parts.insert(std::move(expression));
  }
  return fmt::format("{}", fmt::join(parts, ","));
}

}  // namespace

std::string compute_finding_signature(const runtime_api::RawFinding& raw,
                                      const FindingLocation& location, Symbolizer& symbolizer) {
  const std::string subject =
      remove_generated_names(identify_subject(raw, symbolizer)) + location.exception_message;
  std::multiset<std::string> lines;
  std::set<std::string> property_hashes;
  const auto add_property = [&](const std::string& text) {
    property_hashes.insert(compute_content_hash(text).substr(0, kPropertyHashLength));
  };
  bool is_exact = !location.frames.empty();
  for (const Frame& frame : location.frames) {
    const FrameIdentity identity = identify_frame(frame, symbolizer);
    lines.insert(remove_generated_names(identity.function) + " " + identity.line);
    is_exact &= !identity.line_hash.empty();
    add_property(identity.line_hash);
    add_property(remove_generated_names(identity.function) + " " + subject);
  }
  if (location.frames.empty()) lines.insert(remove_line_numbers(location.text));
  const std::string hash = compute_content_hash(
      fmt::format("{}\n{}\n{}\n{}", get_outcome_name(raw.kind), fmt::join(lines, ","), subject,
                  is_exact ? "" : symbolizer.get_code_hash()));
  return fmt::format("{}{}{}{}", hash.substr(0, kSignatureLength), kSignatureVersion,
                     is_exact ? kExactMark : kInexactMark, fmt::join(property_hashes, ""));
}

}  // namespace heddle
