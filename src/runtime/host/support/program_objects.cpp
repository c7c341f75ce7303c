#include "runtime/host/support/program_objects.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "runtime/host/support/modules.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

constexpr auto kStandardLibraryStems = std::to_array<std::string_view>(
    {"/libc.so", "/libm.so", "/libstdc++.so", "/libc++.so", "/libc++abi.so"});
constexpr auto kInfrastructureStems = std::to_array<std::string_view>(
    {"/libheddle_runtime.so", "/libZydis.so", "/libZycore.so", "/libgcc_s.so", "/libatomic.so",
     "/libunwind.so.1", "/ld-linux", "/ld.so"});

std::vector<ProgramObject> list_objects(bool is_standard_library) {
  std::vector<ProgramObject> objects = list_all_objects();
  std::erase_if(objects, [&](const ProgramObject& object) {
    const auto is_in_path = [&](std::string_view stem) {
      return std::string_view(object.path).find(stem) != std::string_view::npos;
    };
    return std::ranges::any_of(kInfrastructureStems, is_in_path) ||
           std::ranges::any_of(kStandardLibraryStems, is_in_path) != is_standard_library;
  });
  return objects;
}

AddressRange get_segment(const ProgramObject& object, const Elf64_Phdr& header) {
  const uint64_t begin = object.load_bias + header.p_vaddr;
  return {begin, begin + header.p_memsz};
}

// Returns 0 if there is no such entry. The loader has added the load bias to addresses.
uint64_t find_dynamic_value(const ProgramObject& object, int64_t tag) {
  const Elf64_Dyn* entry = object.find_dynamic_entry(tag);
  return entry != nullptr ? entry->d_un.d_val : 0;
}

int get_page_protection(const ProgramObject& object, uint64_t address) {
  int protection = PROT_READ;
  for (const Elf64_Phdr& header : object.headers) {
    const AddressRange segment = get_segment(object, header);
    if (!segment.contains(address)) continue;
    if (header.p_type == PT_GNU_RELRO && address < segment.end / kPageSize * kPageSize) {
      return PROT_READ;
    }
    if (header.p_type == PT_LOAD && (header.p_flags & PF_W) != 0) protection |= PROT_WRITE;
    if (header.p_type == PT_LOAD && (header.p_flags & PF_X) != 0) protection |= PROT_EXEC;
  }
  return protection;
}

}  // namespace

std::vector<AddressRange> ProgramObject::list_segments(uint32_t flags) const {
  std::vector<AddressRange> segments;
  for (const Elf64_Phdr& header : headers) {
    if (header.p_type == PT_LOAD && (header.p_flags & (PF_W | PF_X)) == flags) {
      segments.push_back(get_segment(*this, header));
    }
  }
  return segments;
}

std::vector<SymbolRelocation> ProgramObject::list_symbol_relocations() const {
  const auto* symbols = to_pointer<Elf64_Sym>(find_dynamic_value(*this, DT_SYMTAB));
  const char* names = to_pointer<char>(find_dynamic_value(*this, DT_STRTAB));
  std::vector<SymbolRelocation> relocations;
  for (const auto& [table_tag, size_tag] :
       {std::pair{DT_RELA, DT_RELASZ}, {DT_JMPREL, DT_PLTRELSZ}}) {
    for (const Elf64_Rela& entry :
         std::span(to_pointer<Elf64_Rela>(find_dynamic_value(*this, table_tag)),
                   find_dynamic_value(*this, size_tag) / sizeof(Elf64_Rela))) {
      const Elf64_Sym& symbol = symbols[ELF64_R_SYM(entry.r_info)];
      if (symbol.st_name == 0) continue;
      relocations.push_back({static_cast<uint32_t>(ELF64_R_TYPE(entry.r_info)),
                             load_bias + entry.r_offset, names + symbol.st_name, &symbol});
    }
  }
  return relocations;
}

const Elf64_Dyn* ProgramObject::find_dynamic_entry(int64_t tag) const {
  const auto header = std::ranges::find(headers, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (header == headers.end()) return nullptr;
  const auto* entry = to_pointer<Elf64_Dyn>(get_segment(*this, *header).begin);
  while (entry->d_tag != tag && entry->d_tag != DT_NULL) ++entry;
  return entry->d_tag == tag ? entry : nullptr;
}

// The table has four words, a Bloom filter, the buckets, and a chain word for each symbol from the
// first hashed one on.
const Elf64_Sym* ProgramObject::find_symbol(std::string_view name) const {
  const auto* table = to_pointer<uint32_t>(find_dynamic_value(*this, DT_GNU_HASH));
  if (table == nullptr || table[0] == 0) return nullptr;
  const auto [bucket_count, first_index, filter_size] = std::array{table[0], table[1], table[2]};
  const uint32_t* buckets = table + 4 + size_t{2} * filter_size;
  uint32_t hash = 5381;
  for (const char character : name) hash = hash * 33 + static_cast<uint8_t>(character);
  const auto* symbols = to_pointer<Elf64_Sym>(find_dynamic_value(*this, DT_SYMTAB));
  const char* names = to_pointer<char>(find_dynamic_value(*this, DT_STRTAB));
  for (uint32_t index = buckets[hash % bucket_count]; index != 0; ++index) {
    const Elf64_Sym& symbol = symbols[index];
    if (symbol.st_shndx != SHN_UNDEF && name == names + symbol.st_name) return &symbol;
    if ((buckets[bucket_count + index - first_index] & 1) != 0) break;
  }
  return nullptr;
}

std::vector<std::string_view> ProgramObject::list_needed_names() const {
  const char* names = to_pointer<char>(find_dynamic_value(*this, DT_STRTAB));
  std::vector<std::string_view> needed_names;
  for (const Elf64_Dyn* entry = find_dynamic_entry(DT_NEEDED);
       entry != nullptr && entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_NEEDED) needed_names.emplace_back(names + entry->d_un.d_val);
  }
  return needed_names;
}

bool ProgramObject::is_constant(uint64_t address) const {
  return (get_page_protection(*this, address) & PROT_WRITE) == 0;
}

void ProgramObject::patch_memory(uint64_t address, const void* bytes, size_t size) const {
  const uint64_t page = address / kPageSize * kPageSize;
  const int protection = get_page_protection(*this, address);
  if (call_kernel(SYS_mprotect, page, address + size - page, protection | PROT_WRITE) < 0) {
    exit_with_error("cannot patch the program's code");
  }
  std::memcpy(to_pointer(address), bytes, size);
  call_kernel(SYS_mprotect, page, address + size - page, protection);
}

std::vector<ProgramObject> list_all_objects() {
  std::vector<ProgramObject> objects;
  for (const dl_phdr_info& object : list_loaded_objects()) {
    objects.push_back({object.dlpi_addr,
                       {object.dlpi_phdr, object.dlpi_phnum},
                       object.dlpi_name,
                       to_address(object.dlpi_tls_data)});
  }
  return objects;
}

std::vector<ProgramObject> list_program_objects() { return list_objects(false); }
std::vector<ProgramObject> list_standard_library_objects() { return list_objects(true); }

}  // namespace heddle::runtime
