// Detects changes to the files of a running program, which would otherwise change its records.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace heddle {

class FileVerifier {
 public:
  // `bytes` is the correct content of the existing file `path`.
  void add_file(const std::filesystem::path& path, std::string_view bytes);

  // Makes each file a hard link of the equal file in `pool_directory`, where that is possible.
  // Returns a name that two verifiers have in common only if they verify the same inodes.
  std::string share_files(const std::filesystem::path& pool_directory);

  // Reads every file. Throws kCorruptData if one is missing, unreadable or changed.
  void verify_files() const;

 private:
  using InodeState = std::array<int64_t, 4>;

  struct File {
    std::filesystem::path path;
    InodeState inode_state;
    uint64_t checksum = 0;
  };

  static InodeState read_inode_state(const std::filesystem::path& path);

  std::vector<File> files_;
};

// Removes the files of `pool_directory` that have no other link.
void remove_unused_pool_files(const std::filesystem::path& pool_directory) noexcept;

}  // namespace heddle
