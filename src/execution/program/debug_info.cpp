#include "execution/program/debug_info.h"

#include <dwarf.h>
#include <elfutils/libdw.h>

#include <algorithm>
#include <optional>

namespace heddle {
namespace {

constexpr int kMaxEntryDepth = 256;

std::vector<Dwarf_Die> list_units(Dwarf* dwarf) {
  std::vector<Dwarf_Die> units;
  Dwarf_CU* unit = nullptr;
  Dwarf_Die entry;
  while (dwarf_get_units(dwarf, unit, &unit, nullptr, nullptr, &entry, nullptr) == 0) {
    if (entry.addr != nullptr) units.push_back(entry);
  }
  return units;
}

// Returns the first child of `parent` that satisfies `predicate`.
std::optional<Dwarf_Die> find_child_entry(Dwarf_Die parent, const auto& predicate) {
  Dwarf_Die child;
  if (dwarf_child(&parent, &child) != 0) return std::nullopt;
  do {
    if (predicate(child)) return child;
  } while (dwarf_siblingof(&child, &child) == 0);
  return std::nullopt;
}

std::string_view get_string_attribute(Dwarf_Die entry, unsigned name) {
  Dwarf_Attribute attribute;
  const char* text = dwarf_formstring(dwarf_attr_integrate(&entry, name, &attribute));
  return text != nullptr ? text : "";
}

Dwarf_Word get_number_attribute(Dwarf_Die entry, unsigned name) {
  Dwarf_Attribute attribute;
  Dwarf_Word number = 0;
  dwarf_formudata(dwarf_attr(&entry, name, &attribute), &number);
  return number;
}

void append_code_ranges(Dwarf_Die entry, std::vector<CodeRange>& ranges) {
  Dwarf_Addr base = 0;
  Dwarf_Addr begin = 0;
  Dwarf_Addr end = 0;
  ptrdiff_t offset = 0;
  while ((offset = dwarf_ranges(&entry, offset, &base, &begin, &end)) > 0) {
    // The linker gives discarded code the address 0.
    if (begin != 0) ranges.push_back({begin, end, dwarf_dieoffset(&entry)});
  }
}

bool is_scope_entry(Dwarf_Die entry) {
  const int tag = dwarf_tag(&entry);
  return tag == DW_TAG_subprogram || tag == DW_TAG_namespace || tag == DW_TAG_class_type ||
         tag == DW_TAG_structure_type || tag == DW_TAG_union_type;
}

// Visits all descendants, because a lambda's entry is nested in a function that lacks its code.
void index_entries(Dwarf_Die entry, int depth, auto& index) {
  if (dwarf_tag(&entry) == DW_TAG_subprogram) append_code_ranges(entry, index.function_ranges);
  if (depth == kMaxEntryDepth) return;
  find_child_entry(entry, [&](Dwarf_Die& child) {
    if (is_scope_entry(child))
      index.parent_offsets[dwarf_dieoffset(&child)] = dwarf_dieoffset(&entry);
    index_entries(child, depth + 1, index);
    return false;
  });
}

// Only a declaration is nested in its namespace or class; instances and definitions refer to it.
Dwarf_Die find_declaration(Dwarf_Die entry) {
  for (int depth = 0; depth < kMaxEntryDepth; ++depth) {
    Dwarf_Attribute attribute;
    Dwarf_Die target;
    if (dwarf_formref_die(dwarf_attr(&entry, DW_AT_abstract_origin, &attribute), &target) ==
            nullptr &&
        dwarf_formref_die(dwarf_attr(&entry, DW_AT_specification, &attribute), &target) ==
            nullptr) {
      break;
    }
    entry = target;
  }
  return entry;
}

std::optional<Dwarf_Die> find_entry_at(Dwarf* dwarf, const std::vector<CodeRange>& ranges,
                                       uint64_t address) {
  for (const CodeRange& range : ranges) {
    if (address < range.begin_address || address >= range.end_address) continue;
    Dwarf_Die entry;
    if (dwarf_offdie(dwarf, range.entry_offset, &entry) != nullptr) return entry;
  }
  return std::nullopt;
}

void set_function(Frame& frame, Dwarf_Die entry) {
  dwarf_decl_line(&entry, &frame.function_line);
  const std::string_view linkage_name = get_string_attribute(entry, DW_AT_linkage_name);
  frame.function =
      demangle_name(linkage_name.empty() ? get_string_attribute(entry, DW_AT_name) : linkage_name);
}

std::string normalize_source_path(const char* path) {
  return path != nullptr ? std::filesystem::path(path).lexically_normal().string() : "";
}

// Returns null if the file is unknown.
const char* find_call_file(Dwarf_Die unit, Dwarf_Die call) {
  Dwarf_Files* files = nullptr;
  if (dwarf_getsrcfiles(&unit, &files, nullptr) != 0) return nullptr;
  return dwarf_filesrc(files, get_number_attribute(call, DW_AT_call_file), nullptr, nullptr);
}

Frame get_call_site(Dwarf_Die unit, Dwarf_Die call) {
  return {.file = normalize_source_path(find_call_file(unit, call)),
          .line = static_cast<int>(get_number_attribute(call, DW_AT_call_line))};
}

// A suffix such as ".cold" or ".constprop.0" marks a part or a clone of the function.
std::string get_function_name(const ElfSymbol& symbol) {
  return demangle_name(symbol.name.substr(0, symbol.name.find('.')));
}

}  // namespace

DebugInfo::DebugInfo(const ElfFile& file)
    : file_(file), dwarf_(dwarf_begin_elf(file.get_handle(), DWARF_C_READ, nullptr), dwarf_end) {
  // dwarf_addrdie needs .debug_aranges, which Clang omits.
  for (const Dwarf_Die& unit : list_units(dwarf_.get())) append_code_ranges(unit, unit_ranges_);
}

const DebugInfo::UnitIndex& DebugInfo::get_unit_index(uint64_t unit_offset) {
  const auto [entry, is_new] = indexes_by_unit_.try_emplace(unit_offset);
  if (Dwarf_Die unit; is_new && dwarf_offdie(dwarf_.get(), unit_offset, &unit) != nullptr) {
    index_entries(unit, 0, entry->second);
  }
  return entry->second;
}

std::string DebugInfo::find_qualified_name(uint64_t entry_offset) {
  std::string name;
  for (int depth = 0; depth < kMaxEntryDepth; ++depth) {
    Dwarf_Die entry;
    Dwarf_Die unit;
    if (dwarf_offdie(dwarf_.get(), entry_offset, &entry) == nullptr) break;
    // Whether a local class is nested in its function's entry depends on the optimization level.
    if (depth > 0 && (!is_scope_entry(entry) || dwarf_tag(&entry) == DW_TAG_subprogram)) break;
    entry = find_declaration(entry);
    std::string_view part = get_string_attribute(entry, DW_AT_name);
    if (!part.starts_with("operator")) part = part.substr(0, part.find('<'));
    if (!part.empty()) name.insert(0, std::string(part) + (name.empty() ? "" : "::"));
    if (dwarf_diecu(&entry, &unit, nullptr, nullptr) == nullptr) break;
    const auto& parent_offsets = get_unit_index(dwarf_dieoffset(&unit)).parent_offsets;
    const auto parent = parent_offsets.find(dwarf_dieoffset(&entry));
    if (parent == parent_offsets.end()) break;
    entry_offset = parent->second;
  }
  return name;
}

// libdw finds a child only by decoding all its earlier siblings, and a function can have thousands.
const std::vector<CodeRange>& DebugInfo::get_child_ranges(uint64_t scope_offset) {
  const auto [entry, is_new] = child_ranges_by_scope_.try_emplace(scope_offset);
  std::vector<CodeRange>& ranges = entry->second;
  if (Dwarf_Die scope; is_new && dwarf_offdie(dwarf_.get(), scope_offset, &scope) != nullptr) {
    find_child_entry(scope, [&](Dwarf_Die& child) {
      append_code_ranges(child, ranges);
      return false;
    });
  }
  return ranges;
}

std::vector<Frame> DebugInfo::find_frames(uint64_t address) {
  std::vector<Frame> frames(1);
  if (auto unit = find_entry_at(dwarf_.get(), unit_ranges_, address)) {
    if (Dwarf_Line* line = dwarf_getsrc_die(&*unit, address)) {
      frames.back().file = normalize_source_path(dwarf_linesrc(line, nullptr, nullptr));
      dwarf_lineno(line, &frames.back().line);
    }
    const auto describe_function = [&](Dwarf_Die entry) {
      set_function(frames.back(), entry);
      frames.back().qualified_name = find_qualified_name(dwarf_dieoffset(&entry));
    };
    const UnitIndex& index = get_unit_index(dwarf_dieoffset(&*unit));
    if (const auto function = find_entry_at(dwarf_.get(), index.function_ranges, address)) {
      std::vector<Dwarf_Die> inlined_calls;  // Innermost first.
      std::optional<Dwarf_Die> scope = function;
      for (int depth = 0; scope && depth < kMaxEntryDepth; ++depth) {
        if (dwarf_tag(&*scope) == DW_TAG_inlined_subroutine)
          inlined_calls.insert(inlined_calls.begin(), *scope);
        scope = find_entry_at(dwarf_.get(), get_child_ranges(dwarf_dieoffset(&*scope)), address);
      }
      for (const Dwarf_Die& call : inlined_calls) {
        describe_function(call);
        frames.push_back(get_call_site(*unit, call));
      }
      describe_function(*function);
    }
    for (Frame& frame : frames)
      frame.compilation_directory = get_string_attribute(*unit, DW_AT_comp_dir);
  }
  if (const ElfSymbol* symbol = file_.find_symbol(address)) {
    frames.back().function = get_function_name(*symbol);
  }
  return frames;
}

class DebugInfo::CodeMatcher {
 public:
  CodeMatcher(DebugInfo& debug_info, const std::function<bool(const Frame&)>& is_match,
              bool is_innermost_only, RangeCounts& code)
      : debug_info_(debug_info),
        is_match_(is_match),
        is_innermost_only_(is_innermost_only),
        code_(code) {}

  void add_unit(Dwarf_Die unit) {
    unit_ = unit;
    add_children(unit, 0, false);
    Dwarf_Lines* lines = nullptr;
    size_t count = 0;
    if (dwarf_getsrclines(&unit, &lines, &count) != 0) return;
    const std::vector<CodeRange> ranges = list_sorted_ranges(unit);
    for (size_t index = 0; index + 1 < count; ++index) {
      Dwarf_Line* line = dwarf_onesrcline(lines, index);
      Dwarf_Addr begin = 0;
      Dwarf_Addr end = 0;
      bool is_sequence_end = false;
      dwarf_lineaddr(line, &begin);
      dwarf_lineaddr(dwarf_onesrcline(lines, index + 1), &end);
      dwarf_lineendsequence(line, &is_sequence_end);
      if (is_sequence_end || begin >= end || !matches_file(dwarf_linesrc(line, nullptr, nullptr)))
        continue;
      // The lines of discarded code keep small addresses.
      const auto next = std::ranges::upper_bound(ranges, begin, {}, &CodeRange::begin_address);
      if (next != ranges.begin() && end <= std::prev(next)->end_address)
        code_.add_range(begin, end);
    }
  }

 private:
  static std::vector<CodeRange> list_sorted_ranges(Dwarf_Die entry) {
    std::vector<CodeRange> ranges;
    append_code_ranges(entry, ranges);
    std::ranges::sort(ranges, {}, &CodeRange::begin_address);
    return ranges;
  }

  bool matches_file(const char* path) {
    const auto [entry, is_new] = matches_by_path_.try_emplace(path);
    if (is_new) entry->second = is_match_({.file = normalize_source_path(path)});
    return entry->second;
  }

  bool matches_function(Dwarf_Die function) {
    Dwarf_Die declaration = find_declaration(function);
    const auto [entry, is_new] = matches_by_declaration_.try_emplace(dwarf_dieoffset(&declaration));
    if (is_new) {
      Frame frame{.qualified_name = debug_info_.find_qualified_name(dwarf_dieoffset(&function))};
      set_function(frame, function);
      entry->second = is_match_(frame);
    }
    return entry->second;
  }

  bool matches_symbol(uint64_t address) {
    const ElfSymbol* symbol = debug_info_.file_.find_symbol(address);
    return symbol != nullptr && is_match_({.function = get_function_name(*symbol)});
  }

  void add_children(Dwarf_Die parent, int depth, bool is_parent_match) {
    if (depth == kMaxEntryDepth) return;
    find_child_entry(parent, [&](Dwarf_Die& child) {
      add_entry(child, depth + 1, is_parent_match);
      return false;
    });
  }

  void add_entry(Dwarf_Die entry, int depth, bool is_parent_match) {
    const bool is_inlined = dwarf_tag(&entry) == DW_TAG_inlined_subroutine;
    if (!is_inlined && dwarf_tag(&entry) != DW_TAG_subprogram) {
      return add_children(entry, depth, is_parent_match);
    }
    const std::vector<CodeRange> ranges = list_sorted_ranges(entry);
    bool is_match = !ranges.empty() && matches_function(entry);
    if (!is_inlined) {
      is_match = is_match || (!ranges.empty() && matches_symbol(ranges.front().begin_address));
    } else if (!is_innermost_only_) {
      is_match = is_match || is_parent_match || matches_file(find_call_file(unit_, entry));
    }
    // An inlined call that does not match is cut out of a caller that does.
    if (const int count = (is_match ? 1 : 0) - (is_inlined && is_parent_match ? 1 : 0);
        count != 0) {
      for (const CodeRange& range : ranges)
        code_.add_range(range.begin_address, range.end_address, count);
    }
    // The calls in discarded code keep small addresses.
    if (!ranges.empty()) return add_children(entry, depth, is_match);
    find_child_entry(entry, [&](Dwarf_Die& child) {
      if (is_scope_entry(child)) add_entry(child, depth + 1, false);
      return false;
    });
  }

  DebugInfo& debug_info_;
  const std::function<bool(const Frame&)>& is_match_;
  const bool is_innermost_only_;
  RangeCounts& code_;
  Dwarf_Die unit_{};
  std::unordered_map<const char*, bool> matches_by_path_;  // libdw keeps the strings.
  std::unordered_map<uint64_t, bool> matches_by_declaration_;
};

void DebugInfo::add_matching_code(const std::function<bool(const Frame&)>& is_match,
                                  bool is_innermost_only, RangeCounts& code) {
  CodeMatcher matcher(*this, is_match, is_innermost_only, code);
  for (const Dwarf_Die& unit : list_units(dwarf_.get())) matcher.add_unit(unit);
}

std::vector<uint64_t> RangeCounts::list_boundaries() const {
  std::vector<uint64_t> boundaries;
  int count = 0;
  for (const auto& [address, difference] : differences_) {
    count += difference;
    if ((count > 0) == (boundaries.size() % 2 == 0)) boundaries.push_back(address);
  }
  return boundaries;
}

std::string DebugInfo::find_source_name(uint64_t address) const {
  const auto unit = find_entry_at(dwarf_.get(), unit_ranges_, address);
  return std::filesystem::path(unit ? get_string_attribute(*unit, DW_AT_name) : "").filename();
}

}  // namespace heddle
