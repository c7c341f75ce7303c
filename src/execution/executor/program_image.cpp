#include "execution/executor/program_image.h"

#include <elf.h>
#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "base/error.h"
#include "base/hash.h"
#include "execution/program/shared_libraries.h"

namespace heddle {
namespace {

constexpr mode_t kExecutableMode = 0755;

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

// Makes the binary `bytes` use the loader and the libraries of the image. It runs outside the
// sandbox, so it reads only the segments, with checked offsets. Throws std::out_of_range.
void redirect_dependencies(std::string& bytes) {
  const Elf64_Ehdr header = copy_array<Elf64_Ehdr>(bytes, 0, 1).front();
  const auto segments = copy_array<Elf64_Phdr>(bytes, header.e_phoff, header.e_phnum);
  redirect_libraries(bytes, segments);
  const auto interpreter = std::ranges::find(segments, Elf64_Word{PT_INTERP}, &Elf64_Phdr::p_type);
  if (interpreter == segments.end()) return;
  std::string loader_path = fmt::format("{}{}", kImagePath, kLoaderName);
  loader_path.resize(std::strlen(&bytes.at(interpreter->p_offset)));
  bytes.replace(interpreter->p_offset, loader_path.size(), loader_path);
}

}  // namespace

ProgramImage::ProgramImage(Program program, const std::filesystem::path& work_directory)
    : program_(std::move(program)),
      directory_(std::filesystem::absolute(work_directory)),
      input_directory_(std::filesystem::absolute(work_directory)),
      readable_paths_{get_directory(), get_input_directory()} {
  std::filesystem::create_directory(get_directory() / "bin");
  std::filesystem::create_directory(get_directory() / "lib");
  install_redirected_binary(get_manifest().executable, get_executable_name());
  for (const ProgramFile& library : get_manifest().libraries) {
    const std::string name = get_library_name(library);
    if (library.name == kLoaderName || !is_system_library(library.name)) {
      install_redirected_binary(library, name);
    } else {
      const auto& path = readable_paths_.emplace_back(program_.paths_by_hash.at(library.hash));
      std::filesystem::create_symlink(path, get_directory() / name);
      file_verifier_.add_file(get_directory() / name, read_verified_file(library));
    }
  }
  for (const ProgramFile& input : get_manifest().input_files) {
    const std::filesystem::path path = get_input_directory() / input.hash;
    if (!S_ISREG(input.mode) || std::filesystem::exists(path)) continue;
    const std::string bytes = read_verified_file(input);
    write_descriptor(open_file(path, O_WRONLY | O_CREAT).get(), input.name, bytes);
    file_verifier_.add_file(path, bytes);
  }
}

// The loader's path must fit where "/lib64/ld-linux-x86-64.so.2" was.
std::string ProgramImage::get_library_name(const ProgramFile& library) {
  return library.name == kLoaderName ? library.name : "lib/" + library.name;
}

std::string ProgramImage::read_verified_file(const ProgramFile& file) const {
  const std::filesystem::path& path = program_.paths_by_hash.at(file.hash);
  std::string bytes = read_file(path);
  if (compute_content_hash(bytes) != file.hash) {
    throw Error(ErrorCode::kUnavailable,
                fmt::format("{} has changed since the program was loaded", path.string()));
  }
  return bytes;
}

void ProgramImage::install_redirected_binary(const ProgramFile& file, const std::string& name) {
  std::string bytes = read_verified_file(file);
  try {
    redirect_dependencies(bytes);
  } catch (const std::out_of_range&) {
    throw Error(ErrorCode::kPermissionDenied,
                fmt::format("{} has malformed ELF segments; rebuild it", file.name));
  }
  write_file_atomically(get_directory() / name, bytes, kExecutableMode);
  file_verifier_.add_file(get_directory() / name, bytes);
}

}  // namespace heddle
