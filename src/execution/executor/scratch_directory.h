// The only directory that a test process can write. It holds copies of the input files.
#pragma once

#include <filesystem>

#include "base/file.h"
#include "execution/executor/program_image.h"

namespace heddle {

class ScratchDirectory {
 public:
  // Creates a sibling of the directory of `image`, which must outlive this object.
  explicit ScratchDirectory(const ProgramImage& image);

  const std::filesystem::path& get_root() const { return root_.get_path(); }
  // Nested deeply enough that input paths that start with ".." stay inside the root.
  std::filesystem::path get_working_directory() const { return get_root() / working_subdirectory_; }

  // Creates or restores the initial content. Keeps the directories that a running process refers
  // to.
  void reset_content() const;

 private:
  static constexpr const char* kLevelName = ".heddle-level";

  const ProgramImage& image_;
  TemporaryDirectory root_;
  std::filesystem::path working_subdirectory_;
};

}  // namespace heddle
