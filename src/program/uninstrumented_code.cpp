#include "program/uninstrumented_code.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>

#include "instrumentation/function_table.h"
#include "program/debug_info.h"
#include "program/exempt_code.h"
#include "program/instruction_scan.h"

namespace heddle {
namespace {

std::vector<uint64_t> read_sorted_function_table(const ElfFile& binary) {
  const std::string_view bytes = binary.read_section(instrumentation::kFunctionTableSection);
  std::vector<uint64_t> hashes(bytes.size() / sizeof(uint64_t));
  bytes.copy(reinterpret_cast<char*>(hashes.data()), hashes.size() * sizeof(uint64_t));
  std::sort(hashes.begin(), hashes.end());
  return hashes;
}

bool is_in_table(const std::vector<uint64_t>& table, const ElfSymbol& symbol) {
  return std::ranges::binary_search(table, instrumentation::hash_function_name(symbol.name));
}

// Returns the symbols and labels outside all instrumented or exempt functions, by address.
std::map<uint64_t, ElfSymbol> list_unknown_symbols(const ElfFile& binary) {
  const std::vector<uint64_t> table = read_sorted_function_table(binary);
  const ExemptCode exempt_code(binary);
  std::map<uint64_t, ElfSymbol> unknown;
  std::vector<ElfSymbol> known;
  for (const auto* symbols : {&binary.get_symbols(), &binary.get_labels()}) {
    for (const ElfSymbol& symbol : *symbols) {
      if (exempt_code.may_lack_instrumentation(symbol.name) || is_in_table(table, symbol)) {
        known.push_back(symbol);
      } else {
        unknown.emplace(symbol.address, symbol);
      }
    }
  }
  for (const ElfSymbol& symbol : known) {
    unknown.erase(unknown.lower_bound(symbol.address),
                  unknown.lower_bound(std::max(symbol.address, symbol.address + symbol.size)));
  }
  return unknown;
}

// Assembly code often has no .size directive. It then extends to the next function.
uint64_t get_code_size(const ElfFile& binary, const ElfSymbol& symbol) {
  if (symbol.size != 0) return symbol.size;
  const std::vector<ElfSymbol>& symbols = binary.get_symbols();
  const auto next = std::ranges::upper_bound(symbols, symbol.address, {}, &ElfSymbol::address);
  return next == symbols.end() ? std::string_view::npos : next->address - symbol.address;
}

}  // namespace

bool has_instrumentation(const ElfFile& binary) {
  return std::ranges::count(binary.get_imported_names(), "__tsan_init") > 0;
}

bool has_function_table(const ElfFile& binary) {
  return !binary.read_section(instrumentation::kFunctionTableSection).empty();
}

std::vector<ElfSymbol> list_unmonitored_symbols(const ElfFile& binary) {
  const std::vector<uint64_t> table = read_sorted_function_table(binary);
  const ExemptCode exempt_code(binary);
  std::vector<ElfSymbol> symbols = binary.get_symbols();
  std::erase_if(symbols, [&](const ElfSymbol& symbol) {
    return !is_in_table(table, symbol) && !exempt_code.is_google_test_code(symbol.name);
  });
  return symbols;
}

std::vector<UninstrumentedFunction> list_uninstrumented_functions(const ElfFile& binary) {
  const std::vector<CodeSection> sections = binary.list_code_sections();
  std::optional<DebugInfo> debug_info;
  std::vector<UninstrumentedFunction> functions;
  for (const auto& [address, symbol] : list_unknown_symbols(binary)) {
    for (const CodeSection& section : sections) {
      const uint64_t offset = address - section.address;
      if (offset >= section.bytes.size()) continue;
      const std::string_view code = section.bytes.substr(offset, get_code_size(binary, symbol));
      if (find_unchecked_accesses(code).empty()) continue;
      if (!debug_info) debug_info.emplace(binary);
      functions.push_back({demangle_name(symbol.name.substr(0, symbol.name.find('.'))),
                           debug_info->find_source_name(address), address, address + code.size(),
                           is_standard_library_name(symbol.name)});
    }
  }
  return functions;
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
