#include "runtime/host/support/code_symbols.h"

#include <fcntl.h>

#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

// The elements beyond the end of the file are zeros.
template <typename Element>
std::vector<Element> read_elements(int64_t descriptor, uint64_t offset, uint64_t count) {
  std::vector<Element> elements(count);
  if (call_kernel(SYS_pread64, descriptor, elements.data(), count * sizeof(Element), offset) < 0) {
    exit_with_error("cannot read the program's symbols");
  }
  return elements;
}

}  // namespace

std::vector<CodeSymbol> list_code_symbols(const ProgramObject& object, AddressRange code) {
  const char* path = *object.path != '\0' ? object.path : "/proc/self/exe";
  const int64_t descriptor = call_kernel(SYS_openat, AT_FDCWD, path, O_RDONLY);
  const Elf64_Ehdr header = read_elements<Elf64_Ehdr>(descriptor, 0, 1).front();
  std::vector<CodeSymbol> symbols;
  for (const auto& table : read_elements<Elf64_Shdr>(descriptor, header.e_shoff, header.e_shnum)) {
    if (table.sh_type != SHT_SYMTAB && table.sh_type != SHT_DYNSYM) continue;
    for (const Elf64_Sym& symbol :
         read_elements<Elf64_Sym>(descriptor, table.sh_offset, table.sh_size / sizeof(Elf64_Sym))) {
      const uint64_t address = object.load_bias + symbol.st_value;
      const int type = ELF64_ST_TYPE(symbol.st_info);
      if (code.contains(address) && symbol.st_shndx != SHN_UNDEF &&
          (type == STT_FUNC || type == STT_NOTYPE)) {
        symbols.push_back({address, type == STT_FUNC});
      }
    }
  }
  call_kernel(SYS_close, descriptor);
  return symbols;
}

}  // namespace heddle::runtime
