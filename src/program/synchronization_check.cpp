#include "program/synchronization_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "program/debug_info.h"
#include "program/instruction_scan.h"

namespace heddle {
namespace {

// Whether `symbol` is in namespace testing, or instantiates a standard template for a type in it.
bool is_google_test_symbol(const ElfSymbol& symbol) {
  return symbol.name.starts_with("_ZN7testing") || symbol.name.starts_with("_ZNK7testing") ||
         (symbol.name.starts_with("_ZNSt") &&
          symbol.name.find("N7testing") != std::string_view::npos);
}

bool is_google_test_source(std::string_view name) {
  return name.starts_with("gtest") || name.starts_with("gmock");
}

// GCC and Clang give every instrumented object a constructor that calls __tsan_init.
bool has_sanitizer_constructor(const SourceSymbols& source) {
  return std::ranges::any_of(source.names, [](std::string_view name) {
    return name.starts_with("_sub_I_00099_") || name == "tsan.module_ctor";
  });
}

// Decoding restarts at each symbol, so padding or data before a function cannot hide its code.
std::vector<CodeSection> split_code_at_symbols(const ElfFile& binary) {
  std::vector<CodeSection> parts;
  for (CodeSection rest : binary.list_code_sections()) {
    for (const ElfSymbol& symbol : binary.get_symbols()) {
      const uint64_t offset = symbol.address - rest.address;
      if (symbol.address <= rest.address || offset >= rest.bytes.size()) continue;
      parts.push_back({rest.address, rest.bytes.substr(0, offset)});
      rest = {symbol.address, rest.bytes.substr(offset)};
    }
    parts.push_back(rest);
  }
  return parts;
}

// GoogleTest's only atomic instructions count references to its matchers and expectations. A
// shared_ptr function that the test also uses is linked from the test's instrumented object.
void add_atomic_instructions(const ElfFile& binary, InvisibleSynchronization& matches) {
  const bool has_google_test = std::ranges::any_of(binary.get_symbols(), is_google_test_symbol);
  const auto is_exempt = [&](const ElfSymbol& symbol) {
    return is_google_test_symbol(symbol) ||
           (has_google_test && symbol.name.starts_with("_ZNSt16_Sp_counted_base"));
  };
  for (const CodeSection& part : split_code_at_symbols(binary)) {
    for (const AtomicInstruction& instruction : find_atomic_instructions(part.bytes)) {
      const ElfSymbol* symbol = binary.find_symbol(part.address + instruction.offset);
      if (symbol != nullptr && is_exempt(*symbol)) continue;
      matches.emplace(symbol != nullptr ? demangle_name(symbol->name) : "{unnamed function}",
                      fmt::format("executes `{}`", instruction.mnemonic));
    }
  }
}

// Concurrency Kit's loads and stores are plain moves in inline assembly, so only their names in the
// debug information reveal them.
void add_concurrency_kit_accesses(const ElfFile& binary, InvisibleSynchronization& matches) {
  const std::string_view names = binary.read_section(".debug_str");
  for (const std::string_view stem : {"ck_pr_md_load_", "ck_pr_md_store_"}) {
    for (size_t index = names.find(stem); index != std::string_view::npos;
         index = names.find(stem, index + 1)) {
      matches.emplace(names.substr(index, names.find('\0', index) - index),
                      "accesses shared memory in inline assembly");
    }
  }
}

void add_libatomic_calls(const ElfFile& binary, const ElfFile& runtime,
                         InvisibleSynchronization& matches) {
  const std::vector<ElfSymbol>& modelled = runtime.get_symbols();
  for (const std::string_view name : binary.get_imported_names()) {
    if ((name.starts_with("__atomic_") || name.starts_with("atomic_flag_")) &&
        name != "__atomic_is_lock_free" && name != "__atomic_feraiseexcept" &&
        std::ranges::find(modelled, name, &ElfSymbol::name) == modelled.end()) {
      matches.emplace(name, "performs an atomic operation inside libatomic");
    }
  }
}

// An atomic load or a release store compiles to a plain move, which the instruction scan accepts.
void add_uninstrumented_sources(const ElfFile& binary, InvisibleSynchronization& matches) {
  for (const std::string& source : DebugInfo(binary).list_uninstrumented_atomic_sources()) {
    const std::string name = std::filesystem::path(source).filename();
    if (is_google_test_source(name)) continue;
    matches.emplace("{functions of " + name + "}", "uses atomics without instrumentation");
  }
}

}  // namespace

InvisibleSynchronization find_invisible_synchronization(const ElfFile& binary,
                                                        const ElfFile& runtime) {
  InvisibleSynchronization matches;
  add_atomic_instructions(binary, matches);
  add_concurrency_kit_accesses(binary, matches);
  add_libatomic_calls(binary, runtime, matches);
  add_uninstrumented_sources(binary, matches);
  return matches;
}

bool has_instrumentation(const ElfFile& binary) {
  return std::ranges::count(binary.get_imported_names(), "__tsan_init") > 0;
}

std::set<std::string> list_uninstrumented_sources(const ElfFile& binary) {
  if (std::ranges::none_of(binary.get_sources(), has_sanitizer_constructor)) return {};
  std::set<std::string> names;
  for (const SourceSymbols& source : binary.get_sources()) {
    const std::filesystem::path name = std::filesystem::path(source.source_name).filename();
    if (name.extension().string().starts_with(".c") && name != "crtstuff.c" &&
        !is_google_test_source(name.string()) && !has_sanitizer_constructor(source)) {
      names.insert(name);
    }
  }
  return names;
}

}  // namespace heddle
