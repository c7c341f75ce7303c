// The source files of a program, from the sections of runtime_api/line_hashes.h.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace heddle {

struct SourceFile {
  // Returns an empty view if the file lacks `line`, as when the compiler could not read it.
  std::string_view get_line_hash(int line) const;
  // Returns the hash of `line` and the number of equal lines before it in its definition, which
  // starts at `function_line` or later. Inserting other lines changes neither.
  std::string identify_line(int line, int function_line) const;
  // Returns the hash of the first line of the top-level definition that contains `line`.
  std::string_view identify_definition(int line) const;

  std::filesystem::path path;
  std::string_view line_entries;
  // The directories, such as "log/", that distinguish the file from others of its name, if any.
  std::string directory_prefix;
};

class SourceFiles {
 public:
  // `section` must outlive this object. System headers are left out.
  void add_section(std::string_view section);
  // Returns the file that has the name and the most trailing directories of `path`, or null.
  const SourceFile* find_file(const std::filesystem::path& path) const;
  // Returns the directory prefix of each other file with the name of `file` that has the text of
  // `line` in an equal definition.
  std::set<std::string> list_duplicate_directories(const SourceFile& file, int line) const;
  // Returns a hash of all lines that have code, or an empty string if their text is unknown.
  std::string compute_source_hash() const;

 private:
  std::map<std::string, std::vector<SourceFile>> files_by_name_;
};

// Only the headers of the compiler, its wrapper and the standard libraries. An installed
// third-party header may well be the code under test.
bool is_system_header(const std::string& path);

}  // namespace heddle
