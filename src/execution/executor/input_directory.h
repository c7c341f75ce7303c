// The real working directory of a test process. It holds copies of the input files, which the
// runtime maps into its in-memory file system.
#pragma once

#include <filesystem>

#include "base/file.h"
#include "execution/executor/program_image.h"

namespace heddle {

class InputDirectory {
 public:
  // Creates a sibling of the directory of `image`. Throws Error.
  explicit InputDirectory(const ProgramImage& image);

  const std::filesystem::path& get_root() const { return root_.get_path(); }
  // Nested deeply enough that input paths that start with ".." stay inside the root.
  const std::filesystem::path& get_working_directory() const { return working_directory_; }

 private:
  TemporaryDirectory root_;
  std::filesystem::path working_directory_;
};

}  // namespace heddle
