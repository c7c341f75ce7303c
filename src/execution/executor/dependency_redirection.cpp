#include "execution/executor/dependency_redirection.h"

#include <elf.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <span>
#include <stdexcept>
#include <vector>

#include "base/error.h"
#include "runtime_api/child_executables.h"

namespace heddle {
namespace {

// Throws std::out_of_range unless `bytes` contains the whole array.
template <typename Element>
std::vector<Element> copy_array(std::string_view bytes, size_t offset, size_t count) {
  if (bytes.substr(offset).size() / sizeof(Element) < count) throw std::out_of_range("count");
  std::vector<Element> elements(count);
  bytes.copy(reinterpret_cast<char*>(elements.data()), count * sizeof(Element), offset);
  return elements;
}

// Throws std::out_of_range unless a segment maps `address` from the file.
std::string_view get_mapped_string(std::string_view bytes, const std::vector<Elf64_Phdr>& segments,
                                   uint64_t address) {
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type != PT_LOAD || address - segment.p_vaddr >= segment.p_filesz) continue;
    const std::string_view text =
        bytes.substr(segment.p_offset + address - segment.p_vaddr, PATH_MAX);
    return text.substr(0, text.find('\0'));
  }
  throw std::out_of_range("address");
}

// LD_LIBRARY_PATH overrides DT_RUNPATH, but neither DT_RPATH nor a name with a directory.
void redirect_libraries(std::string& bytes, const std::vector<Elf64_Phdr>& segments) {
  const auto dynamic = std::ranges::find(segments, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (dynamic == segments.end()) return;
  auto entries =
      copy_array<Elf64_Dyn>(bytes, dynamic->p_offset, dynamic->p_filesz / sizeof(Elf64_Dyn));
  const auto strings = std::ranges::find(entries, DT_STRTAB, &Elf64_Dyn::d_tag);
  if (strings == entries.end()) return;
  for (Elf64_Dyn& entry : entries) {
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_RPATH) entry.d_tag = DT_RUNPATH;
    if (entry.d_tag != DT_NEEDED) continue;
    const uint64_t name_address = strings->d_un.d_ptr + entry.d_un.d_val;
    entry.d_un.d_val += get_mapped_string(bytes, segments, name_address).rfind('/') + 1;
  }
  std::memcpy(&bytes[dynamic->p_offset], entries.data(), entries.size() * sizeof(Elf64_Dyn));
}

// Calls `change` for each element of `section`.
template <typename Element>
void change_elements(std::string& bytes, const Elf64_Shdr& section, auto change) {
  auto elements = copy_array<Element>(bytes, section.sh_offset, section.sh_size / sizeof(Element));
  std::ranges::for_each(elements, change);
  std::ranges::copy(std::as_bytes(std::span(elements)),
                    reinterpret_cast<std::byte*>(&bytes[section.sh_offset]));
}

void hide_dynamic_entry(Elf64_Dyn& entry) {
  if (entry.d_tag == DT_FLAGS_1) entry.d_un.d_val &= ~uint64_t{DF_1_PIE};
  const auto has_tag = [&](const auto& tags) { return std::ranges::count(tags, entry.d_tag) != 0; };
  if (has_tag(std::array{DT_DEBUG, DT_INIT, DT_FINI}) ||
      std::ranges::any_of(runtime_api::kFunctionArrayTags, has_tag)) {
    entry.d_tag = runtime_api::hide_dynamic_tag(entry.d_tag);
  }
}

[[noreturn]] void reject_malformed_binary(const std::string& file_name) {
  throw Error(ErrorCode::kPermissionDenied, file_name + " has malformed ELF segments; rebuild it");
}

}  // namespace

void close_thread_local_gaps(std::string& bytes, const std::string& file_name, bool is_child) {
  // glibc aligns every thread pointer to this.
  constexpr uint64_t kThreadPointerAlignment = 64;
  try {
    const Elf64_Ehdr header = copy_array<Elf64_Ehdr>(bytes, 0, 1).front();
    const Elf64_Shdr table{.sh_offset = header.e_phoff,
                           .sh_size = header.e_phnum * sizeof(Elf64_Phdr)};
    change_elements<Elf64_Phdr>(bytes, table, [&](Elf64_Phdr& segment) {
      if (segment.p_type != PT_TLS || segment.p_align == 0) return;
      segment.p_memsz += -(segment.p_vaddr + segment.p_memsz) % segment.p_align;
      if (is_child && segment.p_align <= kThreadPointerAlignment) segment.p_align = 1;
    });
  } catch (const std::out_of_range&) {
    reject_malformed_binary(file_name);
  }
}

void convert_child_executable(std::string& bytes, const std::string& file_name) {
  try {
    const Elf64_Ehdr header = copy_array<Elf64_Ehdr>(bytes, 0, 1).front();
    for (const Elf64_Shdr& section :
         copy_array<Elf64_Shdr>(bytes, header.e_shoff, header.e_shnum)) {
      if (section.sh_type == SHT_DYNAMIC) {
        change_elements<Elf64_Dyn>(bytes, section, hide_dynamic_entry);
      } else if (section.sh_type == SHT_DYNSYM) {
        change_elements<Elf64_Sym>(bytes, section, [](Elf64_Sym& symbol) {
          if (symbol.st_shndx != SHN_UNDEF)
            symbol.st_info = ELF64_ST_INFO(STB_LOCAL, ELF64_ST_TYPE(symbol.st_info));
        });
      } else if (section.sh_type == SHT_RELA) {
        change_elements<Elf64_Rela>(bytes, section, [](Elf64_Rela& entry) {
          if (ELF64_R_TYPE(entry.r_info) == R_X86_64_COPY) entry.r_info -= R_X86_64_COPY;
        });
      }
    }
  } catch (const std::out_of_range&) {
    reject_malformed_binary(file_name);
  }
}

void redirect_dependencies(std::string& bytes, const std::string& file_name,
                           std::string loader_path) {
  try {
    const Elf64_Ehdr header = copy_array<Elf64_Ehdr>(bytes, 0, 1).front();
    const auto segments = copy_array<Elf64_Phdr>(bytes, header.e_phoff, header.e_phnum);
    redirect_libraries(bytes, segments);
    const auto interpreter =
        std::ranges::find(segments, Elf64_Word{PT_INTERP}, &Elf64_Phdr::p_type);
    if (interpreter == segments.end() || loader_path.empty()) return;
    loader_path.resize(std::strlen(&bytes.at(interpreter->p_offset)));
    bytes.replace(interpreter->p_offset, loader_path.size(), loader_path);
  } catch (const std::out_of_range&) {
    reject_malformed_binary(file_name);
  }
}

}  // namespace heddle
