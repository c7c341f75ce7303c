#include "execution/program/elf_file.h"

#include <cxxabi.h>
#include <elfutils/libdw.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <gelf.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <tuple>

#include "base/error.h"

namespace heddle {
namespace {

Elf* open_elf(int descriptor) {
  [[maybe_unused]] static const unsigned kLibraryVersion = elf_version(EV_CURRENT);
  return elf_begin(descriptor, ELF_C_READ_MMAP, nullptr);
}

// Calls `visit(section, header)` for each section of `elf`.
void visit_sections(Elf* elf, const auto& visit) {
  Elf_Scn* section = nullptr;
  while ((section = elf_nextscn(elf, section)) != nullptr) {
    GElf_Shdr header;
    if (gelf_getshdr(section, &header) != nullptr) visit(section, header);
  }
}

std::string_view get_section_bytes(Elf_Scn* section) {
  const Elf_Data* data = elf_getdata(section, nullptr);
  if (data == nullptr || data->d_buf == nullptr) return {};
  return {static_cast<const char*>(data->d_buf), data->d_size};
}

std::string_view get_table_string(Elf* elf, size_t section_index, size_t offset) {
  const char* text = elf_strptr(elf, section_index, offset);
  return text != nullptr ? text : "";
}

std::string_view get_section_name(Elf* elf, const GElf_Shdr& header) {
  size_t name_table_index = 0;
  elf_getshdrstrndx(elf, &name_table_index);
  return get_table_string(elf, name_table_index, header.sh_name);
}

}  // namespace

ElfFile::ElfFile(const std::filesystem::path& path)
    : descriptor_(open_file(path, O_RDONLY)), elf_(open_elf(descriptor_.get()), elf_end) {
  const Elf64_Ehdr* header = elf64_getehdr(elf_.get());
  if (header == nullptr || header->e_machine != EM_X86_64 ||
      (header->e_type != ET_EXEC && header->e_type != ET_DYN)) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} is not an x86-64 ELF executable or shared library; name a binary "
                            "built with heddle-cc or heddle-c++",
                            path.string()));
  }
  if (elf_nextscn(elf_.get(), nullptr) == nullptr) {
    throw Error(ErrorCode::kInvalidInput,
                fmt::format("{} is truncated or has no section headers; rebuild it with heddle-cc "
                            "or heddle-c++",
                            path.string()));
  }
  read_symbols();
}

void ElfFile::read_symbols() {
  visit_sections(elf_.get(), [&](Elf_Scn* section, const GElf_Shdr& header) {
    if (header.sh_type != SHT_SYMTAB && header.sh_type != SHT_DYNSYM) return;
    Elf_Data* data = elf_getdata(section, nullptr);
    GElf_Sym symbol;
    for (int index = 1; gelf_getsym(data, index, &symbol) != nullptr; ++index) {
      const std::string_view name = get_table_string(elf_.get(), header.sh_link, symbol.st_name);
      const int type = GELF_ST_TYPE(symbol.st_info);
      if (symbol.st_shndx == SHN_UNDEF) {
        if (header.sh_type == SHT_DYNSYM) imported_names_.push_back(name);
      } else if (type == STT_NOTYPE && symbol.st_shndx != SHN_ABS) {
        labels_.push_back({symbol.st_value, symbol.st_size, name});
      } else if (type == STT_FUNC || type == STT_OBJECT) {
        GElf_Shdr owner{};
        gelf_getshdr(elf_getscn(elf_.get(), symbol.st_shndx), &owner);
        symbols_.push_back(
            {symbol.st_value, symbol.st_size, name, (owner.sh_flags & SHF_WRITE) != 0});
      }
    }
  });
  std::sort(symbols_.begin(), symbols_.end(), [](const ElfSymbol& left, const ElfSymbol& right) {
    return std::tie(left.address, left.size, left.name) <
           std::tie(right.address, right.size, right.name);
  });
}

std::string_view ElfFile::get_bytes() const {
  size_t size = 0;
  const char* data = elf_rawfile(elf_.get(), &size);
  return {data, size};
}

bool ElfFile::is_position_independent() const {
  return elf64_getehdr(elf_.get())->e_type == ET_DYN;
}

std::string_view ElfFile::get_interpreter() const {
  const std::string_view bytes = get_bytes();
  GElf_Phdr header;
  for (int index = 0; gelf_getphdr(elf_.get(), index, &header) != nullptr; ++index) {
    if (header.p_type != PT_INTERP || header.p_offset > bytes.size()) continue;
    const std::string_view segment = bytes.substr(header.p_offset, header.p_filesz);
    return segment.substr(0, segment.find('\0'));
  }
  return {};
}

std::vector<DynamicEntry> ElfFile::list_dynamic_entries() const {
  std::vector<DynamicEntry> entries;
  visit_sections(elf_.get(), [&](Elf_Scn* section, const GElf_Shdr& header) {
    if (header.sh_type != SHT_DYNAMIC) return;
    Elf_Data* data = elf_getdata(section, nullptr);
    GElf_Dyn entry;
    for (int index = 0; gelf_getdyn(data, index, &entry) != nullptr; ++index) {
      entries.push_back({header.sh_offset + index * sizeof entry, entry.d_tag, entry.d_un.d_val});
      if (entry.d_tag != DT_NEEDED) continue;
      entries.back().needed_name = get_table_string(elf_.get(), header.sh_link, entry.d_un.d_val);
    }
  });
  return entries;
}

std::vector<CodeSection> ElfFile::list_code_sections() const {
  std::vector<CodeSection> sections;
  visit_sections(elf_.get(), [&](Elf_Scn* section, const GElf_Shdr& header) {
    if ((header.sh_flags & SHF_EXECINSTR) == 0) return;
    sections.push_back(
        {header.sh_addr, get_section_bytes(section), get_section_name(elf_.get(), header)});
  });
  return sections;
}

std::string_view ElfFile::read_section(std::string_view name) const {
  std::string_view bytes;
  visit_sections(elf_.get(), [&](Elf_Scn* section, const GElf_Shdr& header) {
    if (get_section_name(elf_.get(), header) != name) return;
    if ((header.sh_flags & SHF_COMPRESSED) != 0) elf_compress(section, 0, 0);
    bytes = get_section_bytes(section);
  });
  return bytes;
}

std::vector<ElfSymbol> ElfFile::list_unwindable_functions() const {
  std::vector<ElfSymbol> functions;
  const unsigned char* identification = elf64_getehdr(elf_.get())->e_ident;
  visit_sections(elf_.get(), [&](Elf_Scn* section, const GElf_Shdr& header) {
    if (get_section_name(elf_.get(), header) != ".eh_frame") return;
    if (get_section_bytes(section).empty()) return;
    Elf_Data* data = elf_getdata(section, nullptr);
    Dwarf_CFI_Entry entry;
    for (Dwarf_Off offset = 0;
         dwarf_next_cfi(identification, data, true, offset, &offset, &entry) == 0;) {
      // The encoding of GCC and Clang for position-independent code.
      struct {
        int32_t distance;
        uint32_t size;
      } extent{};
      if (dwarf_cfi_cie_p(&entry) || entry.fde.start + sizeof extent > entry.fde.end) continue;
      std::memcpy(&extent, entry.fde.start, sizeof extent);
      const uint64_t field_address =
          header.sh_addr + (entry.fde.start - static_cast<const uint8_t*>(data->d_buf));
      functions.push_back({field_address + extent.distance, extent.size});
    }
  });
  std::ranges::sort(functions, {}, &ElfSymbol::address);
  return functions;
}

const ElfSymbol* ElfFile::find_symbol(uint64_t address) const {
  const auto next = std::ranges::upper_bound(symbols_, address, {}, &ElfSymbol::address);
  if (next == symbols_.begin()) return nullptr;
  const ElfSymbol& symbol = *std::prev(next);
  return address - symbol.address < symbol.size ? &symbol : nullptr;
}

std::string demangle_name(std::string_view name) {
  std::string text(name);
  if (!name.starts_with("_Z")) return text;
  const std::unique_ptr<char, void (*)(void*)> demangled(
      abi::__cxa_demangle(text.c_str(), nullptr, nullptr, nullptr), std::free);
  return demangled ? demangled.get() : text;
}

}  // namespace heddle
