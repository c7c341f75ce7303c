#include "execution/executor/file_verifier.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <memory>

#include "base/error.h"
#include "base/file.h"

namespace heddle {
namespace {

uint64_t compute_file_checksum(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  if (XXH3_64bits_reset(state.get()) != XXH_OK) throw std::bad_alloc();
  std::vector<char> buffer(size_t{64} << 10);
  while (const ssize_t size = read(file.get(), buffer.data(), buffer.size())) {
    if (size < 0) throw_system_error("read " + path.string());
    XXH3_64bits_update(state.get(), buffer.data(), size);
  }
  return XXH3_64bits_digest(state.get());
}

bool has_file_checksum(const std::filesystem::path& path, uint64_t checksum) try {
  return compute_file_checksum(path) == checksum;
} catch (const Error&) {
  return false;
}

// After an error, as on a full disk or across file systems, `path` remains a private copy.
void link_pool_file(const std::filesystem::path& path, const std::filesystem::path& pool_path,
                    uint64_t checksum) {
  const auto publish_file = [&] {
    return linkat(AT_FDCWD, path.c_str(), AT_FDCWD, pool_path.c_str(), AT_SYMLINK_FOLLOW) == 0;
  };
  const std::string link_path = path.string() + ".link";
  if (publish_file() || link(pool_path.c_str(), link_path.c_str()) != 0) return;
  if (has_file_checksum(link_path, checksum)) {
    std::filesystem::rename(link_path, path);
  } else {
    unlink(pool_path.c_str());
    publish_file();
  }
  unlink(link_path.c_str());
}

}  // namespace

FileVerifier::InodeState FileVerifier::read_inode_state(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw_system_error("find " + path.string());
  return {static_cast<int64_t>(status.st_dev), static_cast<int64_t>(status.st_ino),
          status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

void FileVerifier::add_file(const std::filesystem::path& path, std::string_view bytes) {
  files_.push_back({path, read_inode_state(path), XXH3_64bits(bytes.data(), bytes.size())});
}

std::string FileVerifier::share_files(const std::filesystem::path& pool_directory) {
  std::error_code error;  // Without the directory, no file is shared.
  std::filesystem::create_directories(pool_directory, error);
  uint64_t digest = 0;
  for (auto& [path, inode_state, checksum] : files_) {
    // The dynamic loader would take two libraries with one inode for one.
    const std::string name = path.filename();
    const uint64_t key = XXH3_64bits_withSeed(name.data(), name.size(), checksum);
    link_pool_file(path, pool_directory / fmt::format("{:016x}", key), checksum);
    inode_state = read_inode_state(path);
    digest = XXH3_64bits_withSeed(inode_state.data(), sizeof inode_state, digest);
  }
  return fmt::format("{:016x}", digest);
}

void FileVerifier::verify_files() const try {
  for (const auto& [path, inode_state, checksum] : files_) {
    if (compute_file_checksum(path) != checksum || read_inode_state(path) != inode_state) {
      throw Error(ErrorCode::kCorruptData, path.string() + " has changed while it was in use");
    }
  }
} catch (const Error& error) {
  throw Error(ErrorCode::kCorruptData, error.what());
}

void remove_unused_pool_files(const std::filesystem::path& pool_directory) noexcept {
  std::error_code error;  // Other executors remove files concurrently.
  for (std::filesystem::directory_iterator entry(pool_directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->hard_link_count(error) == 1) unlink(entry->path().c_str());
  }
}

}  // namespace heddle
