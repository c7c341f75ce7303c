#include "execution/executor/program_image.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/error.h"
#include "base/hash.h"
#include "execution/executor/dependency_redirection.h"
#include "execution/program/shared_libraries.h"

namespace heddle {
namespace {

constexpr mode_t kExecutableMode = 0755;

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
  redirect_dependencies(bytes, file.name, fmt::format("{}{}", kImagePath, kLoaderName));
  write_file_atomically(get_directory() / name, bytes, kExecutableMode);
  file_verifier_.add_file(get_directory() / name, bytes);
}

}  // namespace heddle
