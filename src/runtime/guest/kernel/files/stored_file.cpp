#include "runtime/guest/kernel/files/stored_file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/faults/crash_points.h"
#include "runtime/guest/kernel/faults/durability.h"
#include "runtime/guest/kernel/files/file_mappings.h"
#include "runtime/guest/kernel/files/file_order.h"
#include "runtime/guest/kernel/files/initial_files.h"
#include "runtime/guest/kernel/files/missing_files.h"
#include "runtime/guest/kernel/files/path_resolution.h"
#include "runtime/guest/kernel/machine_identity.h"
#include "runtime/guest/kernel/modelled_calls.h"

namespace heddle::runtime {
namespace {

constexpr int kLargeFileFlag = 0100000;  // The kernel's O_LARGEFILE; glibc defines it as 0.

struct RegularFile final : OpenFile {
  RegularFile(FileKind kind, Inode* inode, int flags) : OpenFile(kind, inode, flags) {
    ++inode->open_count;
  }

  int64_t read_bytes(Transfer& transfer) override {
    if (kind == FileKind::kDirectory) return -EISDIR;
    const uint64_t begin = transfer.offset < 0 ? offset : transfer.offset;
    const uint64_t size = transfer.get_remaining_size();
    const AddressRange offsets =
        intersect_ranges({begin, begin + size}, {0, inode->content.get_size()});
    if (offsets.size() != 0 && !is_aligned(transfer, begin)) return -EINVAL;
    if (offsets.size() != 0 && !transfer.is_standard_stream) {
      if (const Fault fault = offer_fault(FaultPoint::kRead, {inode})) return fault.error;
    }
    const std::optional<UnwrittenPart> unwritten_part = observe_read(
        *inode, kMappedStoreProperty | (offsets.size() < size ? kSizeProperty : 0), offsets);
    read_from_mappings(*inode, offsets);
    if (unwritten_part) {
      read_content(transfer, {begin, begin + unwritten_part->distance});
      transfer.store_bytes(to_pointer(unwritten_part->saved_address), unwritten_part->size);
    }
    if (!unwritten_part || unwritten_part->is_at_end == 0) {
      read_content(transfer, {begin + transfer.get_completed_size(), offsets.end});
    }
    if (transfer.offset < 0) offset = begin + transfer.get_completed_size();
    return 0;
  }

  void read_content(Transfer& transfer, AddressRange offsets) const {
    while (offsets.size() != 0) {
      const FileContent::Extent extent = inode->content.find_extent(offsets.begin, offsets.size());
      transfer.store_bytes(extent.bytes, extent.size);
      offsets.begin += extent.size;
    }
  }

  int64_t write_bytes(Transfer& transfer) override {
    if (transfer.get_remaining_size() == 0) return 0;
    FileContent& content = inode->content;
    uint64_t begin = transfer.offset < 0 ? offset : transfer.offset;
    if (transfer.is_append || (flags & O_APPEND) != 0) begin = content.get_size();
    if (begin + transfer.get_remaining_size() > FileContent::kMaxSize) return -EFBIG;
    if (!is_aligned(transfer, begin)) return -EINVAL;
    if (const int error = has_faults() ? begin_write(transfer) : 0) return error;
    const uint64_t end = begin + transfer.get_remaining_size();
    const FileAccess write = prepare_write(*inode, {begin, end});
    outdate_private_pages(*inode, write.offsets);
    content.add_data_range(write.offsets);
    for (uint64_t position = begin; position < end;) {
      const FileContent::Extent extent = content.create_extent(position, end - position);
      transfer.load_bytes(extent.bytes, extent.size);
      position += extent.size;
    }
    update_mappings(*inode, write.offsets, write.old_size);
    publish_content_change(*inode, write);
    if (const int error = has_faults() ? finish_write(transfer, write) : 0) return error;
    if (transfer.offset < 0) offset = end;
    return 0;
  }

  // These two offer the faults of a write, and return 0 or its error.
  int begin_write(Transfer& transfer) {
    if (has_crash_faults()) {
      offer_crash_before_call({inode});
      track_file(*inode);
    }
    if (transfer.is_standard_stream) return 0;
    const uint64_t unit = (flags & O_DIRECT) != 0 ? S_BLKSIZE : 1;
    const uint64_t short_size = transfer.get_remaining_size() / 2 / unit * unit;
    const Fault fault =
        offer_fault(short_size != 0 ? FaultPoint::kWrite : FaultPoint::kAtomicWrite, {inode});
    if (fault.action == FaultAction::kShorten) transfer.limit_remaining_size(short_size);
    return fault.error;
  }

  int finish_write(Transfer& transfer, const FileAccess& write) {
    if (has_crash_faults()) {
      record_resize(*inode, write.old_size);
      record_page_changes(*inode, write.offsets);
    }
    if (!transfer.is_synchronous && (flags & O_DSYNC) == 0) return 0;
    const int error = synchronize_written_pages(*inode, write.offsets);
    if (error != 0) transfer.discard_progress();
    return error;
  }

  // O_DIRECT requires multiples of the logical block size, which is at least 512 on every device.
  bool is_aligned(const Transfer& transfer, uint64_t begin) const {
    return (flags & O_DIRECT) == 0 || (begin % S_BLKSIZE == 0 && transfer.is_aligned(S_BLKSIZE));
  }

  int64_t count_readable_bytes() override {
    if (kind != FileKind::kFile) return -ENOTTY;
    observe_file(*inode, kSizeProperty);
    return static_cast<uint32_t>(inode->content.get_size() - offset);
  }

  void finish_close() override {
    --inode->open_count;
    inode->discard_if_unused();
  }
};

struct DeviceFile final : OpenFile {
  DeviceFile(Inode* inode, int flags)
      : OpenFile(inode->device >= Device::kOutput ? FileKind::kOutput : FileKind::kDevice, inode,
                 flags) {}

  int64_t read_bytes(Transfer& transfer) override {
    check_standard_input(*inode);
    if (inode->device == Device::kNull) return 0;
    if (inode->device != Device::kRandom)
      transfer.store_bytes(nullptr, transfer.get_remaining_size());
    auto& buffer = get_kernel_thread().buffer;
    while (const uint64_t size = std::min(transfer.get_remaining_size(), buffer.size())) {
      fill_random_bytes(reinterpret_cast<uint8_t*>(buffer.data()), size);
      transfer.store_bytes(buffer.data(), size);
    }
    return 0;
  }

  int64_t write_bytes(Transfer& transfer) override {
    if (inode->device == Device::kFull) return -ENOSPC;
    if (kind != FileKind::kOutput) transfer.load_bytes(nullptr, transfer.get_remaining_size());
    auto& buffer = get_kernel_thread().buffer;
    while (const uint64_t size = std::min(transfer.get_remaining_size(), buffer.size())) {
      transfer.load_bytes(buffer.data(), size);
      write_program_output({buffer.data(), size}, inode->device == Device::kErrorOutput);
      if (inode->device == Device::kOutput && has_crash_faults()) {
        save_standard_output({buffer.data(), size});
      }
    }
    return 0;
  }

  int64_t count_readable_bytes() override {
    check_standard_input(*inode);
    return OpenFile::count_readable_bytes();
  }

  uint32_t get_events() override {
    return kind == FileKind::kOutput ? kOutputEvents : OpenFile::get_events();
  }
};

void resize_inode(Inode& inode, uint64_t size) {
  if (has_crash_faults()) track_file(inode);
  const uint64_t old_size = inode.content.get_size();
  if (size < old_size) outdate_private_pages(inode, {size, align_up(size, kPageSize)});
  inode.content.set_size(size);
  // Mapped pages beyond the end must hold zeros, which a later extension exposes.
  update_mappings(inode, {size, size < old_size ? align_up(old_size, kPageSize) : size}, old_size);
  publish_content_change(inode,
                         {.old_size = old_size, .offsets = {old_size, std::max(old_size, size)}});
  if (has_crash_faults()) record_resize(inode, old_size);
}

int truncate_inode(Inode& inode, uint64_t size) {
  if (size > FileContent::kMaxSize) return -EFBIG;
  if (const Fault fault = begin_file_change(FaultPoint::kRemoval, {&inode})) return fault.error;
  resize_inode(inode, size);
  return 0;
}

int check_existing_file(const Inode& inode, int flags) {
  if ((flags & O_CREAT) != 0 && (flags & O_EXCL) != 0) return -EEXIST;
  if ((flags & O_CREAT) != 0 && inode.is_directory()) return -EISDIR;
  if ((flags & O_DIRECTORY) != 0 && !inode.is_directory()) return -ENOTDIR;
  if ((flags & O_PATH) != 0) return 0;
  if ((flags & O_TMPFILE) == O_TMPFILE) return inode.permits_access(W_OK | X_OK) ? 0 : -EACCES;
  if (inode.is_link()) return -ELOOP;
  const bool is_write = (flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY;
  if (is_write && inode.is_directory()) return -EISDIR;
  if (!inode.permits_access((is_write ? W_OK : 0) | ((flags & O_ACCMODE) != O_WRONLY ? R_OK : 0)))
    return -EACCES;
  if (inode.is_regular() || inode.is_directory() || inode.device != Device::kNone) return 0;
  if (S_ISFIFO(inode.mode)) refuse_feature("opening a pipe through /proc/self/fd");
  return -ENXIO;
}

int open_file(int base, const char* path, int flags, uint32_t mode) {
  flags |= kLargeFileFlag;
  if ((flags & O_PATH) != 0) flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;
  const bool is_creating = (flags & O_CREAT) != 0;
  const bool is_temporary = (flags & O_TMPFILE) == O_TMPFILE;
  if ((is_creating && (flags & O_DIRECTORY) != 0) ||
      (is_temporary && (flags & O_ACCMODE) == O_RDONLY))
    return -EINVAL;
  auto last = (flags & O_NOFOLLOW) != 0 ? LastComponent::kKeep : LastComponent::kFollow;
  if (is_creating)
    last = (flags & (O_NOFOLLOW | O_EXCL)) != 0 ? LastComponent::kEntry
                                                : LastComponent::kFollowToCreate;
  ResolvedPath resolved;
  if (const int error = resolve_path(base, path, last, resolved)) return error;
  if (is_creating && resolved.has_trailing_slash && resolved.has_entry_name()) return -EISDIR;

  Inode* inode = resolved.inode;
  // Without these flags, the program could read the content of the real file.
  if (inode == nullptr && (flags & (O_TRUNC | O_EXCL | O_WRONLY | O_DIRECTORY)) == 0 &&
      is_undeclared_file(*resolved.directory, resolved.name)) {
    refuse_undeclared_path(path);
  }
  if (inode == nullptr && !is_creating) return -ENOENT;
  if (const int error =
          inode != nullptr ? check_existing_file(*inode, flags) : resolved.check_modification())
    return error;
  if (inode == nullptr || is_temporary) {
    if (const int error = resolved.begin_creation()) return error;
    inode = create_file_inode(S_IFREG | (mode & ALLPERMS));
    if (!is_temporary) resolved.set_entry(inode);
  } else if ((flags & O_TRUNC) != 0 && inode->is_regular()) {
    if (const int error = truncate_inode(*inode, 0)) return error;
  }
  const int status_flags = flags & ~(O_CREAT | O_EXCL | O_NOCTTY | O_TRUNC | O_CLOEXEC);
  return install_file(create_stored_file(*inode, status_flags), flags, !is_unscheduled_path(path));
}

int create_memory_file(const char* /*name*/, uint32_t flags) {
  Inode* inode = create_file_inode(S_IFREG);
  inode->mode |= ACCESSPERMS;
  inode->storage = Storage::kMemory;
  return install_file(create_stored_file(*inode, O_RDWR | kLargeFileFlag),
                      (flags & MFD_CLOEXEC) != 0 ? O_CLOEXEC : 0);
}

// SEEK_HOLE if `is_hole`, else SEEK_DATA.
int64_t find_hole_or_data(Inode& inode, uint64_t offset, bool is_hole) {
  const FileContent& content = inode.content;
  const uint64_t size = content.get_size();
  if (offset >= size) return -ENXIO;
  fill_mapped_holes(inode, UINT64_MAX);
  const uint64_t result = content.find_next_offset(offset, is_hole);
  observe_file(inode, kMappedStoreProperty, {offset & -kPageSize, align_up(result + 1, kPageSize)});
  return is_hole || result < size ? static_cast<int64_t>(result) : -ENXIO;
}

int64_t seek_file(int descriptor, int64_t offset, uint32_t origin) {
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (origin > SEEK_HOLE) return -EINVAL;
  check_standard_input(*file->inode);
  if (S_ISFIFO(file->inode->mode) || file->kind == FileKind::kSocket) return -ESPIPE;
  if (file->kind != FileKind::kFile && file->kind != FileKind::kDirectory) return 0;
  if (origin >= SEEK_END) observe_file(*file->inode, kSizeProperty);
  if (origin > SEEK_END) {
    offset = find_hole_or_data(*file->inode, offset, origin == SEEK_HOLE);
    if (offset < 0) return offset;
  }
  int64_t base = origin == SEEK_CUR ? file->offset : 0;
  if (origin == SEEK_END) base = file->inode->content.get_size();
  if (__builtin_add_overflow(base, offset, &offset) || offset < 0) return -EINVAL;
  return file->offset = offset;
}

int truncate_descriptor(int descriptor, int64_t size) {
  if (size < 0) return -EINVAL;
  const OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  return file->kind == FileKind::kFile && file->is_writable() ? truncate_inode(*file->inode, size)
                                                              : -EINVAL;
}

int truncate_path(const char* path, int64_t size) {
  if (size < 0) return -EINVAL;
  Inode* inode = nullptr;
  if (const int error = find_inode(AT_FDCWD, path, 0, inode)) return error;
  if (!inode->is_regular()) return inode->is_directory() ? -EISDIR : -EINVAL;
  return inode->permits_access(W_OK) ? truncate_inode(*inode, size) : -EACCES;
}

int allocate_range(int descriptor, int mode, int64_t offset, int64_t size) {
  const OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (offset < 0 || size <= 0) return -EINVAL;
  const int operation = mode & ~FALLOC_FL_KEEP_SIZE;
  if (operation != 0 && operation != FALLOC_FL_ZERO_RANGE &&
      mode != (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE))
    return -EOPNOTSUPP;
  if (!file->is_writable()) return -EBADF;
  Inode& inode = *file->inode;
  if (!inode.is_regular()) return S_ISFIFO(inode.mode) ? -ESPIPE : -ENODEV;
  const AddressRange range{static_cast<uint64_t>(offset), static_cast<uint64_t>(offset) + size};
  if (range.end > FileContent::kMaxSize) return -EFBIG;
  if (const Fault fault = begin_file_change(FaultPoint::kAtomicWrite, {&inode})) return fault.error;
  if (has_crash_faults()) track_file(inode);
  if (operation != 0) punch_hole(inode, range);
  if (operation == FALLOC_FL_PUNCH_HOLE) return 0;
  inode.content.reserve_range(range);
  if (mode == operation && range.end > inode.content.get_size()) {
    resize_inode(inode, range.end);
    return 0;
  }
  publish_content_change(inode,
                         {.properties = kAttributeProperty, .old_size = inode.content.get_size()});
  return 0;
}

int synchronize_file(int descriptor) {
  const OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  if (!file->can_synchronize()) return -EINVAL;
  return synchronize_inode(*file->inode, FileContent::kAllOffsets);
}

// The call has an effect, and so a step, only if the process can crash.
int synchronize_all_files() {
  if (has_crash_faults()) begin_step(nullptr);
  synchronize_all_inodes();
  return 0;
}

int accept_hint(int descriptor) {
  const OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  return S_ISFIFO(file->inode->mode) ? -ESPIPE : 0;
}

int synchronize_file_system(int descriptor) {
  const int error = accept_hint(descriptor);
  if (error == 0) synchronize_all_inodes();
  return error;
}

constexpr ModelledCall kOpenTable[] = {
    HEDDLE_CALL(openat, kRelativePath, open_file),
    HEDDLE_CALL(open, kPath,
                [](const char* path, int flags, uint32_t mode) {
                  return open_file(AT_FDCWD, path, flags, mode);
                }),
    HEDDLE_CALL(creat, kPath,
                [](const char* path, uint32_t mode) {
                  return open_file(AT_FDCWD, path, O_CREAT | O_WRONLY | O_TRUNC, mode);
                }),
    HEDDLE_CALL(memfd_create, kFileSystem, create_memory_file),
    HEDDLE_CALL(lseek, kDescriptor, seek_file),
    HEDDLE_CALL(ftruncate, kDescriptor, truncate_descriptor),
    HEDDLE_CALL(truncate, kPath, truncate_path),
    HEDDLE_CALL(fallocate, kDescriptor, allocate_range),
    HEDDLE_CALL(fsync, kDescriptor, synchronize_file),
    HEDDLE_CALL(fdatasync, kDescriptor, synchronize_file),
    HEDDLE_CALL(sync, kThread, synchronize_all_files),
    HEDDLE_CALL(syncfs, kDescriptor, synchronize_file_system),
    HEDDLE_CALL(sync_file_range, kDescriptor, accept_hint),
    HEDDLE_CALL(fadvise64, kDescriptor, accept_hint),
    HEDDLE_CALL(readahead, kDescriptor, accept_hint),
};

}  // namespace

constinit const CallList kOpenCalls = kOpenTable;

void punch_hole(Inode& inode, AddressRange offsets) {
  const uint64_t size = inode.content.get_size();
  outdate_private_pages(inode, offsets);
  inode.content.punch_hole(offsets);
  offsets = intersect_ranges(offsets, {0, size});
  update_mappings(inode, offsets, size);
  publish_content_change(inode,
                         {.properties = kAttributeProperty, .old_size = size, .offsets = offsets});
  if (has_crash_faults() && offsets.size() != 0) record_page_changes(inode, offsets);
}

OpenFile* create_stored_file(Inode& inode, int flags) {
  if ((flags & O_PATH) != 0) return create_object<RegularFile>(FileKind::kPath, &inode, flags);
  if (inode.device != Device::kNone) return create_object<DeviceFile>(&inode, flags);
  return create_object<RegularFile>(inode.is_directory() ? FileKind::kDirectory : FileKind::kFile,
                                    &inode, flags);
}

}  // namespace heddle::runtime
