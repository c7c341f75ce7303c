// The calls that read or change a file's attributes. Reading a file leaves its access time
// unchanged, as with the mount option noatime.

#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <climits>

#include <sys/sysmacros.h>
#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/descriptors/open_file.h"
#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/kernel/files/file_order.h"
#include "runtime/guest/kernel/files/missing_files.h"
#include "runtime/guest/kernel/files/path_resolution.h"
#include "runtime/guest/kernel/machine_identity.h"

namespace heddle::runtime {
namespace {

constexpr int kLookupFlags = AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH;
constexpr uint32_t kDeviceNumber = 1;

uint64_t count_allocated_bytes(Inode& inode) {
  // Examining all of a large sparse mapping would make each stat slow. Its further holes count as
  // allocated, but the sum does not exceed the size.
  const uint64_t unexamined_size = fill_mapped_holes(inode, 4 * kMebibyte);
  const uint64_t known_size = inode.content.count_allocated_bytes();
  return std::max(known_size,
                  std::min(known_size + unexamined_size, inode.content.get_page_aligned_size()));
}

// The daemon function of glibc checks that of /dev/null.
dev_t get_device_number(Device device) {
  constexpr std::array<unsigned, 4> kMinorNumbers{3, 5, 7, 9};  // From Device::kNull on.
  const size_t index = static_cast<size_t>(device) - 1;
  return index < kMinorNumbers.size() ? makedev(1, kMinorNumbers[index]) : 0;
}

int read_status(int base, const char* path, int flags, struct stat& status) {
  if ((flags & ~(kLookupFlags | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE)) != 0) return -EINVAL;
  Inode* inode = nullptr;
  if (const int error = find_inode(base, path, flags, inode)) return error;
  check_standard_input(*inode);
  observe_file(*inode, kSizeProperty | kAttributeProperty);
  status.st_dev = kDeviceNumber;
  status.st_ino = inode->get_number();
  status.st_mode = inode->mode;
  status.st_rdev = get_device_number(inode->device);
  status.st_nlink = inode->link_count;
  if (inode->is_directory()) {
    if (inode->link_count != 0) status.st_nlink = 2 + inode->subdirectory_count;
    status.st_size = inode == process_files.descriptor_directory ? 0 : kPageSize;
  } else {
    if (!inode->is_regular() && !inode->is_link() && inode->link_count == 0) status.st_nlink = 1;
    status.st_size = inode->is_link() ? inode->get_link_target().size() : inode->content.get_size();
  }
  status.st_uid = status.st_gid = kVirtualUserId;
  status.st_blksize = kPageSize;
  const uint64_t allocated_size =
      inode->is_regular() ? count_allocated_bytes(*inode) : align_up(status.st_size, kPageSize);
  status.st_blocks = allocated_size / S_BLKSIZE;
  status.st_atim = inode->access_time;
  status.st_mtim = inode->modification_time;
  status.st_ctim = inode->change_time;
  return 0;
}

int get_status(int base, const char* path, struct stat* result, int flags) {
  struct stat status {};
  if (const int error = read_status(base, path, flags, status)) return error;
  return store_to_user(result, status);
}

statx_timestamp to_timestamp(timespec time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec), 0};
}

int get_extended_status(int base, const char* path, int flags, uint32_t /*mask*/,
                        struct statx* result) {
  struct stat status {};
  if (const int error = read_status(base, path, flags, status)) return error;
  struct statx extended {};
  extended.stx_mask = STATX_BASIC_STATS;
  extended.stx_blksize = status.st_blksize;
  extended.stx_nlink = status.st_nlink;
  extended.stx_uid = extended.stx_gid = kVirtualUserId;
  extended.stx_mode = status.st_mode;
  extended.stx_rdev_major = major(status.st_rdev);
  extended.stx_rdev_minor = minor(status.st_rdev);
  extended.stx_ino = status.st_ino;
  extended.stx_size = status.st_size;
  extended.stx_blocks = status.st_blocks;
  extended.stx_atime = to_timestamp(status.st_atim);
  extended.stx_mtime = to_timestamp(status.st_mtim);
  extended.stx_ctime = to_timestamp(status.st_ctim);
  extended.stx_dev_minor = kDeviceNumber;
  return store_to_user(result, extended);
}

// The file system always appears as an empty ext4 volume of 1 TiB.
int get_volume_status(int base, const char* path, int flags, struct statfs* result) {
  Inode* inode = nullptr;
  if (const int error = find_inode(base, path, flags, inode)) return error;
  constexpr int kValidFlagsFlag = 0x20;
  struct statfs status {};
  status.f_type = EXT4_SUPER_MAGIC;
  status.f_bsize = status.f_frsize = kPageSize;
  status.f_blocks = status.f_bfree = status.f_bavail = 1024 * kGibibyte / kPageSize;
  status.f_files = status.f_ffree = status.f_blocks;
  status.f_namelen = NAME_MAX;
  status.f_flags = kValidFlagsFlag | ST_NOATIME;
  return store_to_user(result, status);
}

int check_access(int base, const char* path, uint32_t access, int flags) {
  if (access > (R_OK | W_OK | X_OK) || (flags & ~(kLookupFlags | AT_EACCESS)) != 0) return -EINVAL;
  Inode* inode = nullptr;
  if (const int error = find_inode(base, path, flags, inode)) return error;
  return inode->permits_access(access) ? 0 : -EACCES;
}

// Applies `change`, which returns 0 or an error, to the file.
int change_attributes(int base, const char* path, int flags, auto change) {
  if ((flags & ~kLookupFlags) != 0) return -EINVAL;
  if (path == nullptr && (flags & AT_EMPTY_PATH) != 0 && find_file(base) == nullptr) return -EBADF;
  Inode* inode = nullptr;
  if (const int error = find_inode(base, path, flags, inode)) return error;
  if (const int error = change(*inode)) return error;
  publish_attribute_change(*inode);
  return 0;
}

int change_mode(int base, const char* path, uint32_t mode, int flags) {
  return change_attributes(base, path, flags, [mode](Inode& inode) {
    if ((inode.mode & S_IFMT) == 0) return -EOPNOTSUPP;
    inode.mode = (inode.mode & S_IFMT) | (mode & ALLPERMS);
    return 0;
  });
}

int change_owner(int base, const char* path, uint32_t user, uint32_t group, int flags) {
  const auto is_unchanged = [](uint32_t id) { return id == kVirtualUserId || id == UINT32_MAX; };
  return change_attributes(base, path, flags, [&](Inode& /*inode*/) {
    return is_unchanged(user) && is_unchanged(group) ? 0 : -EPERM;
  });
}

int change_times(int base, const char* path, const std::array<timespec, 2>* pointer, int flags) {
  std::array<timespec, 2> times{{{0, UTIME_NOW}, {0, UTIME_NOW}}};
  if (pointer != nullptr && load_from_user(times, pointer) != 0) return -EFAULT;
  if (times[0].tv_nsec == UTIME_OMIT && times[1].tv_nsec == UTIME_OMIT) return 0;
  if (path == nullptr && base != AT_FDCWD) flags |= AT_EMPTY_PATH;
  return change_attributes(base, path, flags, [&](Inode& inode) {
    for (timespec& time : times) {
      if (time.tv_nsec == UTIME_NOW) time = read_file_time();
      if (time.tv_nsec != UTIME_OMIT && !is_valid_duration({0, time.tv_nsec})) return -EINVAL;
    }
    if (times[0].tv_nsec != UTIME_OMIT) inode.access_time = times[0];
    if (times[1].tv_nsec != UTIME_OMIT) inode.modification_time = times[1];
    return 0;
  });
}

constexpr ModelledCall kMetadataTable[] = {
    HEDDLE_CALL(newfstatat, kRelativePath, get_status),
    HEDDLE_CALL(statx, kRelativePath, get_extended_status),
    HEDDLE_CALL(stat, kPath,
                [](const char* path, struct stat* result) {
                  return get_status(AT_FDCWD, path, result, 0);
                }),
    HEDDLE_CALL(lstat, kPath,
                [](const char* path, struct stat* result) {
                  return get_status(AT_FDCWD, path, result, AT_SYMLINK_NOFOLLOW);
                }),
    HEDDLE_CALL(fstat, kDescriptor,
                [](int descriptor, struct stat* result) {
                  return get_status(descriptor, nullptr, result, AT_EMPTY_PATH);
                }),
    HEDDLE_CALL(statfs, kPath,
                [](const char* path, struct statfs* result) {
                  return get_volume_status(AT_FDCWD, path, 0, result);
                }),
    HEDDLE_CALL(fstatfs, kDescriptor,
                [](int descriptor, struct statfs* result) {
                  return get_volume_status(descriptor, nullptr, AT_EMPTY_PATH, result);
                }),
    HEDDLE_CALL(faccessat2, kRelativePath, check_access),
    HEDDLE_CALL(faccessat, kRelativePath,
                [](int base, const char* path, uint32_t access) {
                  return check_access(base, path, access, 0);
                }),
    HEDDLE_CALL(
        access, kPath,
        [](const char* path, uint32_t access) { return check_access(AT_FDCWD, path, access, 0); }),
    HEDDLE_CALL(
        fchmodat, kFileSystem,
        [](int base, const char* path, uint32_t mode) { return change_mode(base, path, mode, 0); }),
    HEDDLE_CALL(
        chmod, kFileSystem,
        [](const char* path, uint32_t mode) { return change_mode(AT_FDCWD, path, mode, 0); }),
    HEDDLE_CALL(fchmod, kDescriptor,
                [](int descriptor, uint32_t mode) {
                  return change_mode(descriptor, nullptr, mode, AT_EMPTY_PATH);
                }),
    HEDDLE_CALL(fchownat, kFileSystem, change_owner),
    HEDDLE_CALL(chown, kFileSystem,
                [](const char* path, uint32_t user, uint32_t group) {
                  return change_owner(AT_FDCWD, path, user, group, 0);
                }),
    HEDDLE_CALL(lchown, kFileSystem,
                [](const char* path, uint32_t user, uint32_t group) {
                  return change_owner(AT_FDCWD, path, user, group, AT_SYMLINK_NOFOLLOW);
                }),
    HEDDLE_CALL(fchown, kDescriptor,
                [](int descriptor, uint32_t user, uint32_t group) {
                  return change_owner(descriptor, nullptr, user, group, AT_EMPTY_PATH);
                }),
    HEDDLE_CALL(utimensat, kRelativePath, change_times),
    HEDDLE_CALL(
        umask, kFileSystem,
        [](uint32_t mask) { return std::exchange(process_files.umask, mask & ACCESSPERMS); }),
};

}  // namespace

constinit const CallList kMetadataCalls = kMetadataTable;

}  // namespace heddle::runtime
