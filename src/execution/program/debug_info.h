// DWARF queries, through libdw. Only the file's own sections are read, never a separate debug file,
// so the answers are the same on every machine.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "execution/program/elf_file.h"
#include "execution/program/frame.h"

struct Dwarf;

namespace heddle {

// The code of a compilation unit or function, and the offset of its DWARF entry.
struct CodeRange {
  uint64_t begin_address = 0;
  uint64_t end_address = 0;
  uint64_t entry_offset = 0;
};

// Counts for each address how many ranges cover it.
class RangeCounts {
 public:
  void add_range(uint64_t begin, uint64_t end, int count = 1) {
    differences_[begin] += count;
    differences_[end] -= count;
  }
  // Returns the begin and end of each range of addresses with a positive count.
  std::vector<uint64_t> list_boundaries() const;

 private:
  std::map<uint64_t, int> differences_;
};

// Not thread-safe.
class DebugInfo {
 public:
  // `file` must outlive this object. It need not have debug information.
  explicit DebugInfo(const ElfFile& file);

  // Returns the function, file and line at `address`: the innermost inlined call first, the
  // enclosing function last. Never empty.
  std::vector<Frame> find_frames(uint64_t address);

  // Adds the code of which find_frames gives a frame, or the innermost frame, that satisfies
  // `is_match`. That gets the names of a function or of a file, but not both at once.
  void add_matching_code(const std::function<bool(const Frame&)>& is_match, bool is_innermost_only,
                         RangeCounts& code);

  // Returns the file name of the compilation unit at `address`, or an empty string.
  std::string find_source_name(uint64_t address) const;

 private:
  class CodeMatcher;

  struct UnitIndex {
    std::vector<CodeRange> function_ranges;
    // The offset of the parent of each function, namespace and class, by the entry's own offset.
    std::unordered_map<uint64_t, uint64_t> parent_offsets;
  };

  const UnitIndex& get_unit_index(uint64_t unit_offset);
  const std::vector<CodeRange>& get_child_ranges(uint64_t scope_offset);
  std::string find_qualified_name(uint64_t entry_offset);

  const ElfFile& file_;
  std::unique_ptr<Dwarf, int (*)(Dwarf*)> dwarf_;
  std::vector<CodeRange> unit_ranges_;
  std::map<uint64_t, UnitIndex> indexes_by_unit_;
  std::unordered_map<uint64_t, std::vector<CodeRange>> child_ranges_by_scope_;
};

}  // namespace heddle
