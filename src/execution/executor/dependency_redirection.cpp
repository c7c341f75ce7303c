#include "execution/executor/dependency_redirection.h"

#include <elf.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <stdexcept>
#include <vector>

#include "base/error.h"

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

}  // namespace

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
    throw Error(ErrorCode::kPermissionDenied,
                file_name + " has malformed ELF segments; rebuild it");
  }
}

}  // namespace heddle
