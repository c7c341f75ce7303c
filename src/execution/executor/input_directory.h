// The real working directory of a test process. It holds the content of each input file, named by
// its hash, which the runtime maps into its in-memory file system.
#pragma once

#include <filesystem>

#include "base/file.h"
#include "execution/executor/program_image.h"
#include "runtime_api/messages.h"

namespace heddle {

class InputDirectory {
 public:
  // Creates a sibling of the directory of `image`. Throws Error.
  explicit InputDirectory(const ProgramImage& image);

  const std::filesystem::path& get_path() const { return directory_.get_path(); }

 private:
  TemporaryDirectory directory_;
};

runtime_api::InputTree describe_input_tree(const Manifest& manifest);

}  // namespace heddle
