#include "execution/executor/file_verifier.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <atomic>

#include "base/clock.h"
#include "base/error.h"
#include "base/file.h"

namespace heddle {
namespace {

uint64_t compute_file_checksum(const std::filesystem::path& path) {
  FileChecksum checksum;
  read_file_blocks(path, [&](std::string_view block) { checksum.add_bytes(block); });
  return checksum.get_value();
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

FileChecksum::FileChecksum()
    : state_(XXH3_createState(), [](XXH3_state_t* state) { XXH3_freeState(state); }) {
  if (XXH3_64bits_reset(state_.get()) != XXH_OK) throw std::bad_alloc();
}

void FileChecksum::add_bytes(std::string_view bytes) {
  XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
}

uint64_t FileChecksum::get_value() const { return XXH3_64bits_digest(state_.get()); }

FileVerifier::InodeState FileVerifier::read_inode_state(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) throw_system_error("find " + path.string());
  return {{static_cast<int64_t>(status.st_dev), static_cast<int64_t>(status.st_ino),
           status.st_mtim.tv_sec, status.st_mtim.tv_nsec},
          status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec};
}

void FileVerifier::add_file(const std::filesystem::path& path, std::string_view bytes) {
  FileChecksum checksum;
  checksum.add_bytes(bytes);
  add_file(path, checksum);
}

void FileVerifier::add_file(const std::filesystem::path& path, const FileChecksum& checksum) {
  const InodeState state = read_inode_state(path);
  files_by_size_.emplace(std::filesystem::file_size(path),
                         File{path, state.identity, checksum.get_value(), state.change_time_ns});
}

std::string FileVerifier::share_files(const std::filesystem::path& pool_directory) {
  std::error_code error;  // Without the directory, no file is shared.
  std::filesystem::create_directories(pool_directory, error);
  uint64_t digest = 0;
  for (auto& [size, file] : files_by_size_) {
    // The dynamic loader would take two libraries with one inode for one.
    const std::string name = file.path.filename();
    const uint64_t key = XXH3_64bits_withSeed(name.data(), name.size(), file.checksum);
    link_pool_file(file.path, pool_directory / fmt::format("{:016x}", key), file.checksum);
    const InodeState state = read_inode_state(file.path);
    file.identity = state.identity;
    file.read_change_time_ns = state.change_time_ns;
    digest = XXH3_64bits_withSeed(file.identity.data(), sizeof file.identity, digest);
  }
  return fmt::format("{:016x}", digest);
}

uint64_t FileVerifier::verify_files(VerificationDepth depth) const try {
  constexpr uint64_t kMaxBytesPerMicrosecond = 100;  // A read takes 5 kB per microsecond.
  uint64_t total_bytes = 0;
  for (const auto& [size, file] : files_by_size_) total_bytes += size;
  const auto interval_us = static_cast<int64_t>(total_bytes / kMaxBytesPerMicrosecond);
  const int64_t time_us = get_steady_time_us();
  uint64_t read_bytes = 0;
  for (const auto& [size, file] : files_by_size_) {
    const std::atomic_ref read_change_time_ns(file.read_change_time_ns);
    const std::atomic_ref next_read_time_us(file.next_read_time_us);
    const bool is_read_due = time_us >= next_read_time_us;
    const InodeState state = read_inode_state(file.path);
    const bool is_read = state.change_time_ns != read_change_time_ns ||
                         depth == VerificationDepth::kAllFiles ||
                         (depth == VerificationDepth::kRateLimitedFiles && is_read_due);
    if (is_read) next_read_time_us = time_us + interval_us;
    if (state.identity != file.identity ||
        (is_read && compute_file_checksum(file.path) != file.checksum)) {
      throw Error(ErrorCode::kCorruptData, file.path.string() + " has changed while it was in use");
    }
    read_change_time_ns = state.change_time_ns;
    if (is_read) read_bytes += size;
  }
  return read_bytes;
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
