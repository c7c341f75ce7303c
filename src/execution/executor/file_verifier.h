// Detects changes to the files of a running program, which would otherwise change its records.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <string_view>

struct XXH3_state_s;

namespace heddle {

class FileChecksum {
 public:
  FileChecksum();
  void add_bytes(std::string_view bytes);
  uint64_t get_value() const;

 private:
  std::unique_ptr<XXH3_state_s, void (*)(XXH3_state_s*)> state_;
};

// Which files a verification reads. A faulty disk changes a file's content, but not its inode.
enum class VerificationDepth {
  kChangedFiles,  // Those whose inode has changed since they were last read.
  // Also the others, as often as 2% of the time allows: every 0.1 s for 10 MB of files.
  kRateLimitedFiles,
  kAllFiles,
};

// Once all files are added and shared, verify_files is thread-safe.
class FileVerifier {
 public:
  // `bytes` is the correct content of the existing file `path`.
  void add_file(const std::filesystem::path& path, std::string_view bytes);
  void add_file(const std::filesystem::path& path, const FileChecksum& checksum);

  // Makes each file a hard link of the equal file in `pool_directory`, where that is possible.
  // Returns a name that two verifiers have in common only if they verify the same inodes.
  std::string share_files(const std::filesystem::path& pool_directory);

  // Returns the number of bytes read. Throws kCorruptData if a file is missing, unreadable or
  // changed.
  uint64_t verify_files(VerificationDepth depth = VerificationDepth::kAllFiles) const;

 private:
  struct InodeState {
    std::array<int64_t, 4> identity;  // The device, the inode number and the modification time.
    int64_t change_time_ns = 0;       // A new hard link changes it too.
  };

  struct File {
    std::filesystem::path path;
    std::array<int64_t, 4> identity;
    uint64_t checksum = 0;
    // These two are accessed through std::atomic_ref.
    mutable int64_t read_change_time_ns = 0;
    mutable int64_t next_read_time_us = 0;
  };

  static InodeState read_inode_state(const std::filesystem::path& path);

  std::multimap<uint64_t, File> files_by_size_;
};

// Removes the files of `pool_directory` that have no other link.
void remove_unused_pool_files(const std::filesystem::path& pool_directory) noexcept;

}  // namespace heddle
