#pragma once

#include <map>
#include <string>

namespace heddle::compiler {

// Builds the section of runtime_api/line_hashes.h for one translation unit.
class SourceSection {
 public:
  // The compiler has opened the file as `path`. Its debug information names it `debug_path`, which
  // may be relative to `debug_directory`. A file that cannot be read gets no hashes.
  void add_file(const std::string& path, const std::string& debug_directory,
                const std::string& debug_path);
  std::string format_assembly() const;

 private:
  std::map<std::string, std::string> paths_by_debug_path_;
};

}  // namespace heddle::compiler
