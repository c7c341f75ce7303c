#include "execution/program/source_files.h"

#include <algorithm>
#include <regex>
#include <set>

#include "base/hash.h"
#include "runtime_api/line_hashes.h"

namespace heddle {
namespace {

// The hash that the plugins give a line without code.
constexpr std::string_view kEmptyLineHash = "dpzd";

// Returns an empty view for a line that `file` does not have.
std::string_view get_line_entry(const SourceFile& file, int line) {
  using line_hashes::kEntrySize;
  if (line <= 0 || static_cast<size_t>(line) > file.line_entries.size() / kEntrySize) return {};
  return file.line_entries.substr((line - 1) * kEntrySize, kEntrySize);
}

int find_definition_line(const SourceFile& file, int line) {
  while (get_line_entry(file, line).starts_with(' ')) --line;
  return line;
}

using PathParts = std::vector<std::filesystem::path>;

PathParts split_path(const std::filesystem::path& path) { return {path.begin(), path.end()}; }

size_t count_common_last_parts(const PathParts& left, const PathParts& right) {
  return std::mismatch(left.rbegin(), left.rend(), right.rbegin(), right.rend()).first -
         left.rbegin();
}

// The result has no directory that contains all `files`, since that depends on the checkout.
std::string find_directory_prefix(const SourceFile& file, const std::vector<SourceFile>& files) {
  const PathParts parts = split_path(file.path.parent_path());
  size_t part_count = 0;
  for (const SourceFile& other : files) {
    const PathParts other_parts = split_path(other.path.parent_path());
    const size_t own_count = parts.end() - std::ranges::mismatch(parts, other_parts).in1;
    part_count =
        std::max(part_count, std::min(own_count, count_common_last_parts(parts, other_parts) + 1));
  }
  std::string prefix;
  for (size_t index = parts.size() - part_count; index < parts.size(); ++index) {
    prefix += (parts[index] / "").string();
  }
  return prefix;
}

}  // namespace

std::string_view SourceFile::get_line_hash(int line) const {
  const std::string_view entry = get_line_entry(*this, line);
  return entry.empty() ? entry : entry.substr(1);
}

std::string SourceFile::identify_line(int line, int function_line) const {
  const std::string_view hash = get_line_hash(line);
  int equal_line_count = 0;
  for (int other = std::max(function_line, find_definition_line(*this, line)); other < line;
       ++other) {
    if (get_line_hash(other) == hash) ++equal_line_count;
  }
  return std::string(hash) + std::to_string(equal_line_count);
}

std::string_view SourceFile::identify_definition(int line) const {
  return get_line_hash(find_definition_line(*this, line));
}

void SourceFiles::add_section(std::string_view section) {
  for (size_t end = 0; (end = section.find('\0')) != std::string_view::npos;
       section.remove_prefix(end + 1)) {
    const std::string_view text = section.substr(0, end);
    const size_t path_size = text.rfind('\n');
    if (path_size == std::string_view::npos) continue;
    const auto path = std::filesystem::path(text.substr(0, path_size)).lexically_normal();
    if (is_system_header(path)) continue;
    std::vector<SourceFile>& files = files_by_name_[path.filename()];
    if (std::ranges::count(files, path, &SourceFile::path) != 0) continue;
    files.push_back({path, text.substr(path_size + 1)});
    for (SourceFile& file : files) file.directory_prefix = find_directory_prefix(file, files);
  }
}

const SourceFile* SourceFiles::find_file(const std::filesystem::path& path) const {
  const auto entry = files_by_name_.find(path.filename());
  if (entry == files_by_name_.end()) return nullptr;
  const PathParts parts = split_path(path.lexically_normal());
  // The relative path "util.c" names "/src/util.c" rather than "/src/log/util.c".
  return &*std::ranges::max_element(entry->second, {}, [&](const SourceFile& file) {
    const PathParts file_parts = split_path(file.path);
    return std::pair(count_common_last_parts(parts, file_parts), -std::ssize(file_parts));
  });
}

std::set<std::string> SourceFiles::list_duplicate_directories(const SourceFile& file,
                                                              int line) const {
  std::set<std::string> directories;
  for (const SourceFile& other : files_by_name_.at(file.path.filename())) {
    for (int number = 1; &other != &file && !other.get_line_hash(number).empty(); ++number) {
      if (other.get_line_hash(number) == file.get_line_hash(line) &&
          other.identify_definition(number) == file.identify_definition(line)) {
        directories.insert(other.directory_prefix);
      }
    }
  }
  return directories;
}

std::string SourceFiles::compute_source_hash() const {
  std::set<std::string> file_hashes;
  for (const auto& [name, files] : files_by_name_) {
    for (const SourceFile& file : files) {
      // The optimization level decides which of libc's headers have code. "<built-in>" is no file.
      if (file.path.string().starts_with("/usr/include/") || name == "<built-in>") continue;
      if (file.line_entries.empty()) return "";
      std::string hashes;
      for (int line = 1; !file.get_line_hash(line).empty(); ++line) {
        if (file.get_line_hash(line) != kEmptyLineHash) hashes += file.get_line_hash(line);
      }
      file_hashes.insert(compute_content_hash(hashes));
    }
  }
  std::string hashes;
  for (const std::string& hash : file_hashes) hashes += hash;
  return hashes.empty() ? "" : compute_content_hash(hashes);
}

bool is_system_header(const std::string& path) {
  // A toolchain may have its own system root.
  static const std::regex kSystemPath(
      R"(/include/(x86_64-linux-gnu/)?c\+\+/v?\d|/lib/gcc/x86_64-|^/usr/lib/(clang|gcc|llvm)|)"
      R"(/usr/include/(stdlib\.h|(x86_64-linux-gnu/)?bits/)|/heddle_(sync_)?builtins\.h$)");
  return std::regex_search(path, kSystemPath);
}

}  // namespace heddle
