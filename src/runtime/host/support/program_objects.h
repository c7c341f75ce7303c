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
  const char* path;                   // Empty for the executable.
  uint64_t thread_local_address = 0;  // Of its block in the main thread.

  // Returns the loaded segments whose PF_W and PF_X flags are `flags`.
  std::vector<AddressRange> list_segments(uint32_t flags) const;
  std::vector<SymbolRelocation> list_symbol_relocations() const;
  // These two return null if there is none. The second finds the defined symbols of DT_GNU_HASH.
  const Elf64_Dyn* find_dynamic_entry(int64_t tag) const;
  const Elf64_Sym* find_symbol(std::string_view name) const;
  std::vector<std::string_view> list_needed_names() const;
  // Whether the loader has left the page of `address` read-only.
  bool is_constant(uint64_t address) const;
  bool is_runtime() const { return std::string_view(path).ends_with("/libheddle_runtime.so"); }
  // Writes to a loaded segment, whatever its protection.
  void patch_memory(uint64_t address, const void* bytes, size_t size) const;
};

// The executable and its libraries, without the system libraries and the runtime.
std::vector<ProgramObject> list_program_objects();
// The C and C++ libraries, without the dynamic loader.
std::vector<ProgramObject> list_standard_library_objects();
// In the order in which the loader searches them, which begins with the executable.
std::vector<ProgramObject> list_all_objects();

inline std::string_view to_text(AddressRange range) {
  return {to_pointer<char>(range.begin), range.size()};
}

}  // namespace heddle::runtime
