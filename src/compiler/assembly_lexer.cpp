#include "compiler/assembly_lexer.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cstdlib>
#include <optional>

namespace heddle::compiler {
namespace {

bool is_instruction_prefix(std::string_view word) {
  static constexpr auto kPrefixes = std::to_array<std::string_view>(
      {"lock",     "rep",    "repe",   "repz",    "repne", "repnz", "xacquire",
       "xrelease", "data16", "addr32", "notrack", "vex",   "vex3",  "evex",
       "cs",       "ds",     "es",     "fs",      "gs",    "ss"});
  return word.starts_with("rex") || std::ranges::find(kPrefixes, word) != kPrefixes.end();
}

size_t measure_string_literal(std::string_view text) {
  size_t index = 1;
  while (index < text.size() && text[index] != '"') index += text[index] == '\\' ? 2 : 1;
  return index + 1;
}

// Returns the length of the dialect delimiter at the start of `text`, with the alternative that the
// compiler omits.
size_t measure_dialect_syntax(std::string_view text, TemplateSyntax syntax) {
  const bool is_gcc = syntax.escape == TemplateSyntax::kGcc;
  const std::string_view opening = is_gcc ? "{" : "$(";
  const std::string_view separator = is_gcc ? "|" : "$|";
  const std::string_view closing = is_gcc ? "}" : "$)";
  if (text.starts_with(opening)) {
    return syntax.is_intel ? std::min({text.find(separator), text.find(closing), text.size()}) +
                                 separator.size()
                           : opening.size();
  }
  if (text.starts_with(separator) && text.find(closing) < text.find(opening)) {
    return text.find(closing);
  }
  return text.starts_with(closing) ? closing.size() : 0;
}

// Returns the length of the comment, string literal or dialect syntax at the start of `text`.
size_t measure_ignored_text(std::string_view text, TemplateSyntax syntax) {
  const auto measure_until = [&](std::string_view end) {
    return std::min(text.find(end, 1), text.size());
  };
  if (text.starts_with('#') || text.starts_with("//")) return measure_until("\n");
  if (text.starts_with("/*")) return measure_until("*/") + 2;
  if (text.starts_with('"')) return measure_string_literal(text);
  if (text.starts_with('\t') || text.starts_with('\r')) return 1;
  return measure_dialect_syntax(text, syntax);
}

// Returns a text of the same length in which only spaces separate words and only ';' ends a line.
std::string normalize_template(std::string_view text, TemplateSyntax syntax) {
  constexpr std::string_view kUniqueNumber = "${:uid}";
  std::string result;
  while (result.size() < text.size()) {
    const std::string_view rest = text.substr(result.size());
    if (const size_t length = measure_ignored_text(rest, syntax)) {
      result.append(std::min(length, rest.size()), ' ');
    } else if (rest.starts_with(kUniqueNumber)) {
      result.append(kUniqueNumber.size(), '_');
    } else {
      const auto character = static_cast<unsigned char>(rest.front());
      result += character == '\n' ? ';' : static_cast<char>(std::tolower(character));
    }
  }
  return result + ';';
}

// A reference is %1 or %k1 for GCC, and $1 or ${1:k} for LLVM.
void parse_operand_references(AssemblyLine& line, char escape) {
  const std::string& operands = line.operands;
  for (size_t offset = 0; offset + 1 < operands.size(); ++offset) {
    if (operands[offset] != escape || operands[++offset] == escape) continue;
    const auto first = static_cast<unsigned char>(operands[offset]);
    const char* digits = &operands[offset] + (first == '{' || std::isalpha(first) != 0 ? 1 : 0);
    if (*digits < '0' || *digits > '9') continue;
    char* suffix = nullptr;
    line.operand_indexes.push_back(std::strtoul(digits, &suffix, 10));
    line.has_address_modifier |= first == 'a' || std::string_view(suffix).starts_with(":a}");
  }
}

}  // namespace

std::vector<AssemblyLine> split_assembly_template(std::string_view text, TemplateSyntax syntax) {
  const std::string source = normalize_template(text, syntax);
  std::vector<AssemblyLine> lines;
  std::optional<AssemblyLine> line;
  size_t end = 0;
  for (size_t begin = 0; (begin = source.find_first_not_of(" ;", end)) != std::string::npos;) {
    end = source.find_first_of(" ;:", begin);
    if (const size_t next = source.find_first_not_of(' ', end); source[next] == ':') {
      if (line) line->has_label_after_prefix = true;
      end = next + 1;
      continue;
    }
    if (!line) line = AssemblyLine{.offset = begin};
    line->mnemonic = source.substr(begin, end - begin);
    line->has_lock_prefix |= line->mnemonic == "lock";
    if (is_instruction_prefix(line->mnemonic)) continue;
    line->operands = source.substr(end, source.find(';', end) - end);
    parse_operand_references(*line, syntax.escape);
    end += line->operands.size();
    lines.push_back(*line);
    line.reset();
  }
  return lines;
}

}  // namespace heddle::compiler
