#include "execution/executor/file_verifier.h"

#include <sys/stat.h>

#include "base/clock.h"
#include "base/error.h"
#include "base/file.h"

namespace heddle {

FileVerifier::InodeState FileVerifier::read_inode_state(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw_system_error("find " + path.string());
  return {static_cast<int64_t>(status.st_ino), status.st_size, status.st_ctim.tv_sec,
          status.st_ctim.tv_nsec};
}

void FileVerifier::add_file(const std::filesystem::path& path, std::string_view bytes) {
  files_.push_back({path, read_inode_state(path), std::hash<std::string_view>()(bytes)});
}

void FileVerifier::verify_files(bool reads_contents) try {
  constexpr int64_t kIntervalToDurationRatio = 100;
  const int64_t start_time_us = get_steady_time_us();
  reads_contents |= start_time_us >= next_read_time_us_;
  for (const auto& [path, inode_state, checksum] : files_) {
    if (read_inode_state(path) != inode_state ||
        (reads_contents && std::hash<std::string_view>()(read_file(path)) != checksum)) {
      throw Error(ErrorCode::kCorruptData, path.string() + " has changed while it was in use");
    }
  }
  if (!reads_contents) return;
  next_read_time_us_ =
      start_time_us + kIntervalToDurationRatio * (get_steady_time_us() - start_time_us);
} catch (const Error& error) {
  throw Error(ErrorCode::kCorruptData, error.what());
}

}  // namespace heddle
