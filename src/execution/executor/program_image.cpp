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

void check_file_hash(const Program& program, const ProgramFile& file, const std::string& hash) {
  if (hash == file.hash) return;
  throw Error(ErrorCode::kUnavailable, fmt::format("{} has changed since the program was loaded",
                                                   program.paths_by_hash.at(file.hash).string()));
}

std::string read_verified_file(const Program& program, const ProgramFile& file) {
  std::string bytes = read_file(program.paths_by_hash.at(file.hash));
  check_file_hash(program, file, compute_content_hash(bytes));
  return bytes;
}

void install_commands(const Program& program, const std::filesystem::path& work_directory,
                      ImageDirectory& code) {
  const std::filesystem::path& directory =
      code.command_directory.emplace(std::filesystem::absolute(work_directory)).get_path();
  code.command_paths = {directory};
  const auto install_files = [&](const std::vector<ProgramFile>& files, std::string_view name) {
    std::filesystem::create_directory(directory / name);
    for (const ProgramFile& file : files) {
      const std::filesystem::path path = directory / name / file.name;
      const std::string bytes = read_verified_file(program, file);
      // The kernel executes only the loader.
      if (file.name == kLoaderName) {
        write_file_atomically(path, bytes, kExecutableMode);
      } else {
        std::filesystem::create_symlink(
            code.command_paths.emplace_back(program.paths_by_hash.at(file.hash)), path);
      }
      code.file_verifier.add_file(path, bytes);
    }
  };
  install_files(program.manifest.commands.executables, kCommandExecutableDirectory);
  install_files(program.manifest.commands.libraries, kCommandLibraryDirectory);
}

}  // namespace

std::unique_ptr<ImageDirectory> create_code_directory(const Program& program,
                                                      const std::filesystem::path& work_directory) {
  check_loaded(program.manifest);
  auto code = std::make_unique<ImageDirectory>(work_directory);
  const std::filesystem::path& directory = code->directory.get_path();
  const auto install_redirected_binary = [&](const ProgramFile& file, const std::string& name) {
    std::string bytes = read_verified_file(program, file);
    redirect_dependencies(bytes, file.name, fmt::format("{}{}", kImagePath, kLoaderName));
    const std::vector<std::string>& child_names = program.manifest.child_executable_names;
    const bool is_child = std::ranges::count(child_names, file.name) != 0;
    if (is_child) convert_child_executable(bytes, file.name);
    if (is_child || (!child_names.empty() && &file == &program.manifest.executable)) {
      close_thread_local_gaps(bytes, file.name, is_child);
    }
    write_file_atomically(directory / name, bytes, kExecutableMode);
    code->file_verifier.add_file(directory / name, bytes);
  };
  std::filesystem::create_directory(directory / "bin");
  std::filesystem::create_directory(directory / "lib");
  install_redirected_binary(program.manifest.executable,
                            ProgramImage::get_executable_name(program.manifest));
  for (const ProgramFile& library : program.manifest.libraries) {
    const std::string name = ProgramImage::get_library_name(library);
    if (library.name == kLoaderName || !is_system_library(library.name)) {
      install_redirected_binary(library, name);
    } else {
      const auto& path = code->link_targets.emplace_back(program.paths_by_hash.at(library.hash));
      std::filesystem::create_symlink(path, directory / name);
      code->file_verifier.add_file(directory / name, read_verified_file(program, library));
    }
  }
  if (!program.manifest.commands.executables.empty()) {
    install_commands(program, work_directory, *code);
  }
  return code;
}

std::unique_ptr<ImageDirectory> create_input_directory(
    const Program& program, const std::filesystem::path& work_directory) {
  auto inputs = std::make_unique<ImageDirectory>(work_directory);
  for (const ProgramFile& input : program.manifest.input_files) {
    const std::filesystem::path path = inputs->directory.get_path() / input.hash;
    if (!S_ISREG(input.mode) || std::filesystem::exists(path)) continue;
    const FileDescriptor copy = open_file(path, O_WRONLY | O_CREAT);
    ContentHasher hasher;
    FileChecksum checksum;
    read_file_blocks(program.paths_by_hash.at(input.hash), [&](std::string_view block) {
      hasher.add_bytes(block);
      checksum.add_bytes(block);
      write_descriptor(copy.get(), input.name, block);
    });
    check_file_hash(program, input, hasher.finish_hash());
    inputs->file_verifier.add_file(path, checksum);
  }
  return inputs;
}

ProgramImage::ProgramImage(const Program& program, const std::filesystem::path& work_directory)
    : ProgramImage(program.manifest, create_code_directory(program, work_directory),
                   create_input_directory(program, work_directory)) {}

ProgramImage::ProgramImage(Manifest manifest, std::shared_ptr<ImageDirectory> code,
                           std::shared_ptr<ImageDirectory> inputs)
    : manifest_(std::move(manifest)),
      code_(std::move(code)),
      inputs_(std::move(inputs)),
      readable_paths_{get_directory(), get_input_directory()} {
  std::ranges::copy(code_->link_targets, std::back_inserter(readable_paths_));
}

std::string ProgramImage::get_executable_name(const Manifest& manifest) {
  return "bin/" + manifest.executable.name;
}

// The loader's path must fit where "/lib64/ld-linux-x86-64.so.2" was.
std::string ProgramImage::get_library_name(const ProgramFile& library) {
  return library.name == kLoaderName ? library.name : "lib/" + library.name;
}

std::unique_ptr<CommandServer> ProgramImage::create_command_server(bool may_reuse_replies) const {
  return std::make_unique<CommandServer>(
      CommandImage{manifest_, code_->command_directory->get_path(), code_->command_paths},
      *command_cache_, may_reuse_replies);
}

void ProgramImage::verify_files(VerificationDepth depth) const {
  code_->file_verifier.verify_files(depth);
  inputs_->file_verifier.verify_files(depth);
}

}  // namespace heddle
