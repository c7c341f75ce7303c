// The loaded ELF objects of the program under test, which the host inspects and patches before the
// program runs.
#pragma once

#include <elf.h>

#include <span>
#include <string_view>
#include <vector>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

struct SymbolRelocation {
  uint32_t type;
  uint64_t address;
  std::string_view name;  // Null-terminated.
  const Elf64_Sym* symbol;
};

struct ProgramObject {
  uint64_t load_bias;
  std::span<const Elf64_Phdr> headers;
  const char* path;  // Empty for the executable.

  // Returns the loaded segments whose PF_W and PF_X flags are `flags`.
  std::vector<AddressRange> list_segments(uint32_t flags) const;
  std::vector<SymbolRelocation> list_symbol_relocations() const;
  // Writes to a loaded segment, whatever its protection.
  void patch_memory(uint64_t address, const void* bytes, size_t size) const;
};

// The executable and its libraries, without the system libraries and the runtime.
std::vector<ProgramObject> list_program_objects();
// The C and C++ libraries, without the dynamic loader.
std::vector<ProgramObject> list_standard_library_objects();

inline std::string_view to_text(AddressRange range) {
  return {to_pointer<char>(range.begin), range.size()};
}

}  // namespace heddle::runtime
