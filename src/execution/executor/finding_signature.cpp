#include "execution/executor/finding_signature.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "base/hash.h"
#include "runtime_api/test_frameworks.h"
#include "search/schedule/outcome.h"
#include "search/schedule/signature.h"

namespace heddle {
namespace {

// Frameworks number the functions, classes and namespaces of a file's test cases.
std::string remove_generated_names(const std::string& name) {
  static const std::regex kGeneratedName = [] {
    std::vector<std::string_view> prefixes;
    for (const runtime_api::TestFrameworkTraits* framework : runtime_api::kTestFrameworks)
      std::ranges::copy(framework->generated_name_prefixes, std::back_inserter(prefixes));
    return std::regex(fmt::format(R"(({})\w{{1,80}})", fmt::join(prefixes, "|")));
  }();
  return std::regex_replace(name, kGeneratedName, "");
}

struct FrameIdentity {
  std::string function;
  std::string line;       // Tells equal lines apart.
  std::string line_hash;  // Empty if the text of the line is unknown.
  // Both are empty unless other files of the same name have that line.
  std::string directory;
  std::string duplicate_directories;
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
  std::string duplicates;
  for (const std::string& directory :
       symbolizer.get_source_files().list_duplicate_directories(*file, frame.line)) {
    duplicates += directory + "\n";
  }
  return {has_name
              ? fmt::format("{} {}", frame.qualified_name, file->get_line_hash(frame.function_line))
              : std::string(file->identify_definition(frame.line)),
          file->path.filename().string() + ":" +
              file->identify_line(frame.line, has_name ? frame.function_line : 0),
          std::string(file->get_line_hash(frame.line)),
          duplicates.empty() ? "" : file->directory_prefix, duplicates};
}

// A suffix such as ".2" numbers the static variables of a file, and "+8" is a member's offset.
std::string identify_variable(const runtime_api::FindingSite& site, Symbolizer& symbolizer) {
  const std::string name = symbolizer.find_symbol_name(site.object);
  return name.substr(0, name.find_first_of(".+"));
}

// Returns the asserted expression and the global variables. Messages hold values, which depend on
// the schedule.
std::string identify_subject(const runtime_api::RawFinding& raw, Symbolizer& symbolizer) {
  std::set<std::string> parts;
  for (const runtime_api::FindingSite& site : raw.sites)
    parts.insert(identify_variable(site, symbolizer));
  parts.erase("");
  if (raw.kind == Outcome::kAssertion) {
    std::string expression = "assertionfailed:" + raw.check_text;  // Stored IDs hash this text.
    std::erase(expression, ' ');
    parts.insert(std::move(expression));
  }
  return fmt::format("{}", fmt::join(parts, ","));
}

std::string hash_property(const std::string& text) {
  return compute_content_hash(text).substr(0, BugSignature::kPropertyHashLength);
}

// Replaces each source line in `text`, such as "/src/log.cpp:40", by its identity, and removes the
// directories of other source files.
std::string identify_exception_text(const std::string& text, Symbolizer& symbolizer) {
  static const std::regex kSourceLine(
      R"(([\w#./+@~-]{1,400}\.(?:c|cc|cpp|cxx|h|hh|hpp|hxx))\b(?:[:(](\d{1,9}))?)");
  std::string result;
  auto rest = text.begin();
  for (std::sregex_iterator match(text.begin(), text.end(), kSourceLine), end; match != end;
       ++match) {
    const Frame frame{.file = match->str(1), .line = std::stoi("0" + match->str(2))};
    if (frame.line == 0 && symbolizer.find_source_file(frame) == nullptr) continue;
    const FrameIdentity identity = identify_frame(frame, symbolizer);
    result +=
        fmt::format("{}{} {} {}", std::string(rest, (*match)[0].first),
                    frame.file.substr(frame.file.rfind('/') + 1), identity.function, identity.line);
    rest = (*match)[0].second;
  }
  return result.append(rest, text.end());
}

}  // namespace

std::string compute_finding_signature(const runtime_api::RawFinding& raw,
                                      const FindingLocation& location, Symbolizer& symbolizer) {
  const std::string subject = remove_generated_names(identify_subject(raw, symbolizer)) +
                              identify_exception_text(location.exception_message, symbolizer) +
                              location.check_message;
  std::multiset<std::string> lines;
  std::multiset<std::string> alias_lines;
  std::set<std::string> property_hashes;
  bool is_exact = !location.frames.empty();
  for (const Frame& frame : location.frames) {
    const FrameIdentity identity = identify_frame(frame, symbolizer);
    const std::string function = remove_generated_names(identity.function);
    lines.insert(fmt::format("{} {}{}", function, identity.directory, identity.line));
    alias_lines.insert(
        fmt::format("{} {}{}", function, identity.duplicate_directories, identity.line));
    is_exact &= !identity.line_hash.empty();
    property_hashes.insert(hash_property(identity.line_hash));
    property_hashes.insert(hash_property(fmt::format("{} {}", function, subject)));
  }
  const bool has_alias = alias_lines != lines;
  if (location.frames.empty()) lines.insert(remove_line_numbers(location.text));
  const auto hash_lines = [&](const std::multiset<std::string>& texts) {
    return compute_content_hash(fmt::format("{}\n{}\n{}\n{}", get_outcome_name(raw.kind),
                                            fmt::join(texts, ","), subject,
                                            is_exact ? "" : symbolizer.get_code_hash()))
        .substr(0, BugSignature::kHashLength);
  };
  BugSignature signature{.hash = hash_lines(lines),
                         .version = BugSignature::kCurrentVersion,
                         .is_exact = is_exact,
                         .property_hashes = {property_hashes.begin(), property_hashes.end()},
                         .is_throw_site = !location.exception_message.empty()};
  if (has_alias) signature.alias_hash = hash_lines(alias_lines);
  if (raw.kind == Outcome::kDataRace && !raw.sites.empty()) {
    const std::string variable = identify_variable(raw.sites.front(), symbolizer);
    if (!variable.empty())
      signature.variable_hash = hash_property(remove_generated_names(variable));
  }
  return encode_signature(signature);
}

}  // namespace heddle
