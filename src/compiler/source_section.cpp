#include "compiler/source_section.h"

#include <sys/stat.h>

#include <cctype>
#include <cstdint>
#include <fstream>
#include <vector>

#include "runtime_api/line_hashes.h"

namespace heddle::compiler {
namespace {

struct SourceLine {
  std::string code;  // Without white space and a trailing comment.
  bool starts_definition = false;
};

std::vector<SourceLine> read_source_lines(const std::string& path) {
  // Opening a named pipe again would block.
  if (struct stat status{}; stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return {};
  std::vector<SourceLine> lines;
  std::ifstream file(path);
  for (std::string text; std::getline(file, text);) {
    std::string code = text.substr(0, text.find("//"));
    std::erase_if(code, [](unsigned char character) { return character <= ' '; });
    if (code.ends_with("*/")) code = code.substr(0, code.rfind("/*"));
    const bool starts_definition = std::isalpha(static_cast<unsigned char>(text[0])) != 0 &&
                                   !code.ends_with(':') && !code.ends_with(';');
    lines.push_back({code, starts_definition});
  }
  return lines;
}

// A line that ends within an argument list is hashed with its continuation.
uint32_t hash_source_line(const std::vector<SourceLine>& lines, size_t first_index) {
  constexpr size_t kMaxLineCount = 4;
  uint32_t hash = 2'166'136'261;  // FNV-1a
  for (size_t index = first_index; index < lines.size() && index < first_index + kMaxLineCount;
       ++index) {
    const std::string& code = lines[index].code;
    for (const unsigned char character : code) hash = (hash ^ character) * 16'777'619;
    if (!code.ends_with('(') && !code.ends_with(',')) break;
  }
  return hash;
}

std::string encode_line_hashes(const std::vector<SourceLine>& lines) {
  std::string entries;
  for (size_t index = 0; index < lines.size(); ++index) {
    entries += lines[index].starts_definition ? line_hashes::kDefinitionMark : ' ';
    for (uint32_t hash = hash_source_line(lines, index);
         entries.size() % line_hashes::kEntrySize != 0; hash /= 26) {
      entries += static_cast<char>('a' + hash % 26);
    }
  }
  return entries;
}

}  // namespace

void SourceSection::add_file(const std::string& path, const std::string& debug_directory,
                             const std::string& debug_path) {
  // The standard library is no part of a location.
  if (path.empty() || path.find("/include/c++/") != std::string::npos) return;
  paths_by_debug_path_.emplace(
      debug_path.starts_with('/') ? debug_path : debug_directory + "/" + debug_path, path);
}

std::string SourceSection::format_assembly() const {
  std::string text =
      std::string("\t.pushsection ") + line_hashes::kSectionName + ",\"MS\",@progbits,1\n";
  for (const auto& [debug_path, path] : paths_by_debug_path_) {
    text += "\t.byte ";
    for (const unsigned char character : debug_path) text += std::to_string(character) + ",";
    text += "10\n\t.string \"" + encode_line_hashes(read_source_lines(path)) + "\"\n";
  }
  return text + "\t.popsection\n";
}

}  // namespace heddle::compiler
