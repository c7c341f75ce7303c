#include "execution/executor/input_directory.h"

#include <fcntl.h>

#include <algorithm>

#include "execution/program/input_path.h"

namespace heddle {

InputDirectory::InputDirectory(const ProgramImage& image)
    : root_(image.get_directory().parent_path()), working_directory_(root_.get_path()) {
  int depth = 0;
  for (const ProgramFile& file : image.get_manifest().input_files) {
    depth = std::max(depth, count_parent_references(file.name));
  }
  for (int level = 0; level < depth; ++level) working_directory_ /= ".heddle-level";
  std::filesystem::create_directories(working_directory_);

  for (const ProgramFile& input : image.get_manifest().input_files) {
    const std::filesystem::path path = (working_directory_ / input.name).lexically_normal();
    std::filesystem::create_directories(path.parent_path());
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
    write_descriptor(file.get(), input.name, image.read_verified_file(input));
  }
}

}  // namespace heddle
