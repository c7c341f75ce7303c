#include "execution/program/assertion_modes.h"

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "execution/program/elf_file.h"
#include "execution/program/shared_libraries.h"

namespace heddle {
namespace {

// Each null-terminated entry is one of the marks below, and the path of a translation unit.
constexpr std::string_view kAssertionModeSectionName = ".heddle_assertion_modes";
constexpr char kEnabledMark = '+';      // At some point, NDEBUG is not defined.
constexpr char kDisabledMark = '-';     // At some point, it is defined.
constexpr char kEmptyAssertMark = '!';  // It is defined where <assert.h> is included.

// The result omits the files that have the most frequent modes, so that adding one keeps it.
std::string describe_assertion_modes(const std::map<std::string, std::set<char>>& modes_by_path) {
  if (modes_by_path.empty()) return "";
  std::map<std::string, std::multiset<std::string>> names_by_modes;
  for (const auto& [path, modes] : modes_by_path) {
    names_by_modes[std::string(modes.begin(), modes.end())].insert(
        path.substr(path.rfind('/') + 1));
  }
  const auto count_names = [](const auto& entry) { return entry.second.size(); };
  std::ranges::max_element(names_by_modes, {}, count_names)->second.clear();
  std::string text;
  for (const auto& [modes, names] : names_by_modes) {
    text += "\n" + modes;
    for (const std::string& name : names) text += "/" + name;
  }
  return text;
}

}  // namespace

void read_assertion_modes(Program& program) {
  std::map<std::string, std::set<char>> modes_by_path;
  const auto read_binary = [&](const ProgramFile& binary) {
    if (is_system_library(binary.name)) return;
    const ElfFile file(program.paths_by_hash.at(binary.hash));
    program.has_assertions |= std::ranges::count(file.get_imported_names(), "__assert_fail") > 0;
    std::istringstream section(std::string(file.read_section(kAssertionModeSectionName)));
    for (std::string entry; std::getline(section, entry, '\0');) {
      if (!entry.empty()) modes_by_path[entry.substr(1)].insert(entry.front());
    }
  };
  read_binary(program.manifest.executable);
  std::ranges::for_each(program.manifest.libraries, read_binary);
  program.source_file_count = modes_by_path.size();
  program.ndebug_file_count = 0;
  for (auto& [path, modes] : modes_by_path) {
    // A test may undefine the NDEBUG of its build before it includes <assert.h>.
    if (modes.erase(kEmptyAssertMark) != 0 ||
        (modes.contains(kDisabledMark) && !modes.contains(kEnabledMark))) {
      ++program.ndebug_file_count;
    }
  }
  program.assertion_modes = describe_assertion_modes(modes_by_path);
}

}  // namespace heddle
