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

void for_each_code_symbol(const ProgramObject& object, AddressRange code,
                          const std::function<void(const CodeSymbol&)>& visit) {
  const char* path = *object.path != '\0' ? object.path : "/proc/self/exe";
  const int64_t descriptor = call_kernel(SYS_openat, AT_FDCWD, path, O_RDONLY);
  const Elf64_Ehdr header = read_elements<Elf64_Ehdr>(descriptor, 0, 1).front();
  const auto sections = read_elements<Elf64_Shdr>(descriptor, header.e_shoff, header.e_shnum);
  for (const Elf64_Shdr& table : sections) {
    if ((table.sh_type != SHT_SYMTAB && table.sh_type != SHT_DYNSYM) ||
        table.sh_link >= sections.size())
      continue;
    const Elf64_Shdr& name_table = sections[table.sh_link];
    std::vector<char> names =
        read_elements<char>(descriptor, name_table.sh_offset, name_table.sh_size);
    names.push_back(0);
    for (const Elf64_Sym& symbol :
         read_elements<Elf64_Sym>(descriptor, table.sh_offset, table.sh_size / sizeof(Elf64_Sym))) {
      const uint64_t address = object.load_bias + symbol.st_value;
      const int type = ELF64_ST_TYPE(symbol.st_info);
      if (code.contains(address) && symbol.st_shndx != SHN_UNDEF &&
          (type == STT_FUNC || type == STT_NOTYPE)) {
        const char* name = &names[std::min<size_t>(symbol.st_name, names.size() - 1)];
        visit({address, symbol.st_size, name, type == STT_FUNC});
      }
    }
  }
  call_kernel(SYS_close, descriptor);
}

}  // namespace heddle::runtime
