#include "execution/sandbox/disk_quota.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <map>

#include "execution/sandbox/process_activity.h"

namespace heddle {
namespace {

// An empty file counts too, because inodes are finite.
constexpr uint64_t kMinFileBytes = 4096;
constexpr uint64_t kMeasurementsPerQuota = 16;

struct FreeSpace {
  uint64_t available_bytes = 0;
  uint64_t capacity_bytes = 0;  // Falls with each allocated block and each allocated inode.
};

FreeSpace read_free_space(const std::filesystem::path& directory) {
  struct statvfs status {};
  // A file system without a size, such as an unlimited tmpfs, reports no blocks.
  if (statvfs(directory.c_str(), &status) != 0 || status.f_blocks == 0) return {UINT64_MAX, 0};
  const uint64_t available_bytes = status.f_bavail * status.f_frsize;
  return {available_bytes, available_bytes + status.f_favail * kMinFileBytes};
}

// The process changes the directories meanwhile, so entries may vanish.
template <typename Iterator>
void visit_entries(const std::filesystem::path& directory, const auto& visit) {
  std::error_code error;
  for (Iterator entry(directory, std::filesystem::directory_options::skip_permission_denied, error);
       entry != Iterator(); entry.increment(error)) {
    visit(entry->path());
  }
}

// Includes the unlinked files on the same file system that `process_ids` hold open.
uint64_t measure_used_bytes(const std::filesystem::path& directory,
                            const std::vector<pid_t>& process_ids) {
  struct stat status {};
  stat(directory.c_str(), &status);
  const dev_t device = status.st_dev;
  std::map<ino_t, uint64_t> bytes_by_inode;
  const auto count_file = [&] {
    bytes_by_inode[status.st_ino] = std::max<uint64_t>(status.st_blocks * S_BLKSIZE, kMinFileBytes);
  };
  visit_entries<std::filesystem::recursive_directory_iterator>(directory, [&](const auto& path) {
    if (lstat(path.c_str(), &status) == 0) count_file();
  });
  for (const pid_t process_id : process_ids) {
    const std::string descriptors = "/proc/" + std::to_string(process_id) + "/fd";
    visit_entries<std::filesystem::directory_iterator>(descriptors, [&](const auto& path) {
      if (stat(path.c_str(), &status) == 0 && status.st_dev == device && status.st_nlink == 0) {
        count_file();
      }
    });
  }
  uint64_t used_bytes = 0;
  for (const auto& [inode, bytes] : bytes_by_inode) used_bytes += bytes;
  return used_bytes;
}

}  // namespace

DiskQuota::DiskQuota(std::filesystem::path directory, uint64_t max_bytes)
    : directory_(std::move(directory)),
      max_bytes_(max_bytes),
      initial_bytes_(measure_used_bytes(directory_, {})),
      peak_capacity_bytes_(read_free_space(directory_).capacity_bytes) {}

bool DiskQuota::is_exceeded(pid_t process_group, uint64_t requested_bytes) {
  const FreeSpace space = read_free_space(directory_);
  if (requested_bytes > std::min(max_bytes_, space.available_bytes)) return true;
  const uint64_t limit_bytes = std::min(max_bytes_, space.available_bytes - requested_bytes);
  peak_capacity_bytes_ = std::max(peak_capacity_bytes_, space.capacity_bytes);
  const uint64_t consumed_bytes = peak_capacity_bytes_ - space.capacity_bytes + requested_bytes;
  if (consumed_bytes <= limit_bytes / kMeasurementsPerQuota) return false;

  peak_capacity_bytes_ = space.capacity_bytes;
  const uint64_t used_bytes = measure_used_bytes(directory_, list_group_processes(process_group));
  return std::max(used_bytes, initial_bytes_) - initial_bytes_ + requested_bytes > limit_bytes;
}

}  // namespace heddle
