#include "execution/program/uninstrumented_code.h"

#include <algorithm>
#include <cstring>
#include <optional>

#include "execution/program/debug_info.h"
#include "execution/program/exempt_code.h"
#include "execution/program/instruction_scan.h"
#include "runtime_api/markers.h"

namespace heddle {
namespace {

// A function, or the bytes between two symbols.
struct CodePart {
  uint64_t address = 0;
  std::string_view bytes;
  std::vector<std::string_view> names;  // Of the symbols at `address`.
  bool has_declared_size = false;
};

// Sorted by ascending address, then by descending size. A function that has lost its symbol, such
// as an overridden weak one, still has its unwind information, and gets an entry without a name.
std::vector<ElfSymbol> list_symbols_and_labels(const ElfFile& binary) {
  std::vector<ElfSymbol> symbols = binary.get_symbols();
  symbols.insert(symbols.end(), binary.get_labels().begin(), binary.get_labels().end());
  std::set<uint64_t> named_addresses;
  for (const ElfSymbol& symbol : symbols) named_addresses.insert(symbol.address);
  for (const ElfSymbol& function : binary.list_unwindable_functions()) {
    if (!named_addresses.contains(function.address)) symbols.push_back(function);
  }
  std::stable_sort(symbols.begin(), symbols.end(), [](const auto& left, const auto& right) {
    return std::pair(left.address, right.size) < std::pair(right.address, left.size);
  });
  return symbols;
}

// The parts cover `section`. Assembly code often has no .size directive, and then extends to the
// next symbol.
std::vector<CodePart> split_section(const CodeSection& section,
                                    const std::vector<ElfSymbol>& symbols) {
  std::vector<CodePart> parts;
  CodePart rest{section.address, section.bytes};
  const auto split_rest = [&](uint64_t size, bool has_declared_size) {
    size = std::min(size, rest.bytes.size());
    parts.push_back(
        {rest.address, rest.bytes.substr(0, size), std::move(rest.names), has_declared_size});
    rest = {rest.address + size, rest.bytes.substr(size)};
  };
  for (const ElfSymbol& symbol : symbols) {
    if (!parts.empty() && symbol.address == parts.back().address) {
      parts.back().names.push_back(symbol.name);
    } else if (const uint64_t offset = symbol.address - rest.address; offset < rest.bytes.size()) {
      if (offset != 0) split_rest(offset, false);
      if (!symbol.name.empty()) rest.names.push_back(symbol.name);
      if (symbol.size != 0) split_rest(symbol.size, true);
    }
  }
  parts.push_back(std::move(rest));
  return parts;
}

// Omits the linker's stubs, which have no symbols and read only constant addresses.
std::vector<CodePart> list_code_parts(const ElfFile& binary) {
  const std::vector<ElfSymbol> symbols = list_symbols_and_labels(binary);
  std::vector<CodePart> parts;
  for (const CodeSection& section : binary.list_code_sections()) {
    if (section.name.starts_with(".plt") || section.name == ".iplt") continue;
    for (CodePart& part : split_section(section, symbols)) parts.push_back(std::move(part));
  }
  return parts;
}

// gold and mold fill the space between functions with zeros, which decode as accesses.
bool may_access_shared_memory(std::string_view code) {
  code.remove_prefix(std::min(code.find_first_not_of('\0'), code.size()));
  const size_t padding_offset = code.find_last_not_of('\0') + 1;
  const std::vector<MatchedInstruction> accesses = find_unchecked_accesses(code);
  return !accesses.empty() && accesses.front().offset < padding_offset;
}

std::string_view get_symbol_name(const CodePart& part) {
  return part.names.empty() ? "{functions without symbols}" : part.names[0];
}

bool is_instrumented_function(const CodePart& part) {
  using namespace instrumentation;
  return part.has_declared_size &&
         (part.bytes.find(encode_marker(kFunction)) != std::string_view::npos ||
          part.bytes.starts_with(encode_marker(kEarlierFunction)));
}

// The linker keeps the body of an overridden weak function, without its symbol. If it lies between
// two functions of a framework's prebuilt library, it is part of that, and gets the names of one.
void name_overridden_functions(std::vector<CodePart>& parts, const ExemptCode& exempt_code) {
  const auto is_prebuilt = [&](const CodePart& part) {
    return exempt_code.is_test_framework_code(part.names[0]) && !is_instrumented_function(part);
  };
  for (size_t previous = 0, next = 1; next < parts.size(); ++next) {
    if (parts[next].names.empty()) continue;
    if (!parts[previous].names.empty() && next > previous + 1 && is_prebuilt(parts[previous]) &&
        is_prebuilt(parts[next])) {
      for (size_t index = previous + 1; index < next; ++index) {
        if (parts[index].has_declared_size) parts[index].names = parts[previous].names;
      }
    }
    previous = next;
  }
}

// Adds the targets of the direct calls in `part`. An operand byte that looks like a call adds an
// arbitrary address, which at worst makes more code monitored.
void collect_call_targets(const CodePart& part, std::set<uint64_t>& targets) {
  constexpr char kCallOpcode = '\xe8';
  for (size_t end = 1 + sizeof(int32_t); end <= part.bytes.size(); ++end) {
    int32_t distance = 0;
    if (part.bytes[end - sizeof distance - 1] != kCallOpcode) continue;
    std::memcpy(&distance, &part.bytes[end - sizeof distance], sizeof distance);
    targets.insert(part.address + end + distance);
  }
}

UninstrumentedFunction describe_code_part(const CodePart& part, const DebugInfo& debug_info) {
  const std::string_view name = get_symbol_name(part);
  return {demangle_name(name.substr(0, name.find('.'))), debug_info.find_source_name(part.address),
          part.address, part.address + part.bytes.size(), is_standard_library_name(name)};
}

}  // namespace

bool has_instrumentation(const ElfFile& binary) {
  return std::ranges::count(binary.get_imported_names(), "__tsan_init") > 0;
}

std::vector<std::string> list_outdated_functions(const ElfFile& binary) {
  const std::string marker = instrumentation::encode_marker(instrumentation::kEarlierFunction);
  std::vector<std::string> names;
  for (const CodePart& part : list_code_parts(binary)) {
    if (part.bytes.find(marker, 1) == std::string_view::npos) continue;
    names.push_back(demangle_name(get_symbol_name(part)));
  }
  return names;
}

std::vector<ElfSymbol> list_unsanitized_functions(const ElfFile& binary) {
  const std::string marker = instrumentation::encode_marker(instrumentation::kUnsanitizedFunction);
  const auto has_marker = [&](const auto& code) {
    return code.bytes.find(marker) != std::string_view::npos;
  };
  if (std::ranges::none_of(binary.list_code_sections(), has_marker)) return {};
  std::vector<ElfSymbol> functions;
  for (const CodePart& part : list_code_parts(binary)) {
    if (part.has_declared_size && has_marker(part))
      functions.push_back({part.address, part.bytes.size()});
  }
  return functions;
}

bool is_overridden_framework_function(const ElfFile& binary, uint64_t address) {
  std::vector<CodePart> parts = list_code_parts(binary);
  const auto part = std::ranges::find_if(parts, [&](const CodePart& candidate) {
    return address - candidate.address < candidate.bytes.size();
  });
  if (part == parts.end() || !part->names.empty()) return false;
  name_overridden_functions(parts, ExemptCode(binary));
  return !part->names.empty();
}

CodeClassification classify_code(const ElfFile& binary) {
  const ExemptCode exempt_code(binary);
  const auto is_test_framework = [&](auto name) {
    return exempt_code.is_test_framework_code(name);
  };
  const auto is_exempt = [&](auto name) { return exempt_code.may_lack_instrumentation(name); };
  std::optional<DebugInfo> debug_info;
  CodeClassification result;
  std::set<uint64_t> call_targets;
  std::vector<CodePart> parts = list_code_parts(binary);
  name_overridden_functions(parts, exempt_code);
  for (const CodePart& part : parts) {
    const auto exclude_code = [&](std::string_view code) {
      const uint64_t address = part.address + (code.data() - part.bytes.data());
      result.unmonitored_ranges.emplace(address, address + code.size());
    };
    const bool is_in_framework = std::ranges::any_of(part.names, is_test_framework);
    if (is_in_framework || is_instrumented_function(part)) {
      if (!is_in_framework) collect_call_targets(part, call_targets);
      exclude_code(part.bytes);
      continue;
    }
    for (const std::string_view code : list_assembly_statements(part.bytes)) exclude_code(code);
    if (std::ranges::any_of(part.names, is_exempt) || !may_access_shared_memory(part.bytes)) {
      continue;
    }
    if (!debug_info) debug_info.emplace(binary);
    result.uninstrumented_functions.push_back(describe_code_part(part, *debug_info));
  }
  for (UninstrumentedFunction& function : result.uninstrumented_functions) {
    function.has_instrumented_caller = call_targets.contains(function.begin_address);
  }
  return result;
}

std::vector<std::string> list_used_exports(const ElfFile& library,
                                           const std::set<std::string_view>& imported_names) {
  const ExemptCode exempt_code(library);
  std::set<std::string> names;
  for (const ElfSymbol& symbol : library.get_symbols()) {
    if (imported_names.contains(symbol.name) && !is_standard_library_name(symbol.name) &&
        !exempt_code.may_lack_instrumentation(symbol.name)) {
      names.insert(demangle_name(symbol.name));
    }
  }
  return {names.begin(), names.end()};
}

}  // namespace heddle
