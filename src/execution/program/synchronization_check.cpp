#include "execution/program/synchronization_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "execution/program/debug_info.h"
#include "execution/program/exempt_code.h"
#include "execution/program/instruction_scan.h"
#include "execution/program/uninstrumented_code.h"

namespace heddle {
namespace {

constexpr const char* kUnnamedFunction = "{unnamed function}";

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

void add_atomic_instructions(const ElfFile& binary, InvisibleSynchronization& matches) {
  const ExemptCode exempt_code(binary);
  for (const CodeSection& part : split_code_at_symbols(binary)) {
    for (const MatchedInstruction& instruction : find_atomic_instructions(part.bytes)) {
      const uint64_t address = part.address + instruction.offset;
      const ElfSymbol* symbol = binary.find_symbol(address);
      if (symbol != nullptr ? exempt_code.may_have_atomic_instructions(symbol->name)
                            : exempt_code.has_test_framework() &&
                                  is_overridden_framework_function(binary, address)) {
        continue;
      }
      matches.emplace(symbol != nullptr ? demangle_name(symbol->name) : kUnnamedFunction,
                      fmt::format("executes `{}`", instruction.mnemonic));
    }
  }
}

void add_assembly_accesses(const ElfFile& binary, InvisibleSynchronization& matches) {
  std::optional<DebugInfo> debug_info;
  for (const CodeSection& section : binary.list_code_sections()) {
    for (const std::string_view statement : list_assembly_statements(section.bytes)) {
      const uint64_t address = section.address + (statement.data() - section.bytes.data());
      for (const MatchedInstruction& instruction : find_unchecked_accesses(statement)) {
        if (!debug_info) debug_info.emplace(binary);
        const std::vector<Frame> frames = debug_info->find_frames(address + instruction.offset);
        const Frame& source = frames.front();
        const std::string& function = frames.back().function;
        matches.emplace(
            function.empty() ? kUnnamedFunction : function,
            fmt::format(
                "executes `{}` in inline assembly{}", instruction.mnemonic,
                source.file.empty() ? "" : fmt::format(" at {}:{}", source.file, source.line)));
      }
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

}  // namespace

InvisibleSynchronization find_invisible_synchronization(const ElfFile& binary,
                                                        const ElfFile& runtime) {
  InvisibleSynchronization matches;
  add_assembly_accesses(binary, matches);
  add_atomic_instructions(binary, matches);
  add_libatomic_calls(binary, runtime, matches);
  return matches;
}

}  // namespace heddle
