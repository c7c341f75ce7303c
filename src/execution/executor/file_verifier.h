// Detects changes to the files of a running program, which would otherwise look like its bugs.
#pragma once

#include <array>
#include <filesystem>
#include <string_view>
#include <vector>

namespace heddle {

class FileVerifier {
 public:
  // `bytes` is the correct content of the existing file `path`.
  void add_file(const std::filesystem::path& path, std::string_view bytes);

  // Throws kCorruptData if a file is missing, unreadable or changed. It always compares the inodes.
  // It compares the contents if `reads_contents` is set, and otherwise for at most 1% of the time.
  void verify_files(bool reads_contents);

 private:
  using InodeState = std::array<int64_t, 4>;

  struct File {
    std::filesystem::path path;
    InodeState inode_state;
    size_t checksum = 0;
  };

  static InodeState read_inode_state(const std::filesystem::path& path);

  std::vector<File> files_;
  int64_t next_read_time_us_ = 0;
};

}  // namespace heddle
