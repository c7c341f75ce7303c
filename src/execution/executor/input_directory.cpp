#include "execution/executor/input_directory.h"

#include <fcntl.h>

namespace heddle {

InputDirectory::InputDirectory(const ProgramImage& image)
    : directory_(image.get_directory().parent_path()) {
  for (const ProgramFile& input : image.get_manifest().input_files) {
    if (!S_ISREG(input.mode)) continue;
    const FileDescriptor file = open_file(get_path() / input.hash, O_WRONLY | O_CREAT);
    write_descriptor(file.get(), input.name, image.read_verified_file(input));
  }
}

runtime_api::InputTree describe_input_tree(const Manifest& manifest) {
  runtime_api::InputTree tree{.undeclared_paths = manifest.undeclared_paths};
  for (const ProgramFile& input : manifest.input_files) {
    tree.entries.push_back(
        {input.name, input.mode, S_ISREG(input.mode) ? input.hash : input.link_target});
  }
  return tree;
}

}  // namespace heddle
