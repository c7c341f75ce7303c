#include "runtime/guest/kernel/files/file_locks.h"

#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/guest/kernel/core/call_table.h"
#include "runtime/guest/kernel/files/inode.h"

namespace heddle::runtime {

struct FileLock {
  LockOwner owner;
  AddressRange range;
  int type;  // F_RDLCK, F_WRLCK or F_UNLCK
  FileLock* next = nullptr;
};

namespace {

constexpr uint64_t kEndOffset = uint64_t{1} << 63;
// The locks of flock and record locks do not conflict, so the former cover a range of their own.
constexpr AddressRange kWholeFileRange{kEndOffset + 1, kEndOffset + 2};

bool has_overlap(AddressRange left, AddressRange right) {
  return left.begin < right.end && right.begin < left.end;
}

const FileLock* find_conflict(const Inode& inode, const FileLock& request) {
  for (const FileLock* lock = inode.locks; lock != nullptr; lock = lock->next) {
    if (lock->owner != request.owner && has_overlap(lock->range, request.range) &&
        (lock->type == F_WRLCK || request.type == F_WRLCK)) {
      return lock;
    }
  }
  return nullptr;
}

// Replaces the owner's locks in the request's range, and joins adjacent ones of the same type.
void apply_request(Inode& inode, FileLock request) {
  bool has_released = false;
  for (FileLock** link = &inode.locks; *link != nullptr;) {
    FileLock& lock = **link;
    const AddressRange range = lock.range;
    if (lock.owner == request.owner && lock.type == request.type &&
        range.begin <= request.range.end && request.range.begin <= range.end) {
      request.range = {std::min(range.begin, request.range.begin),
                       std::max(range.end, request.range.end)};
      lock.range = {};
    } else if (lock.owner == request.owner && has_overlap(range, request.range)) {
      has_released = true;
      if (range.end > request.range.end) {
        lock.next = create_object<FileLock>(lock.owner, AddressRange{request.range.end, range.end},
                                            lock.type, lock.next);
      }
      lock.range.end = std::max(range.begin, request.range.begin);
    }
    if (lock.range.size() == 0) {
      *link = lock.next;
    } else {
      link = &lock.next;
    }
  }
  if (request.type != F_UNLCK) {
    inode.locks = create_object<FileLock>(request.owner, request.range, request.type, inode.locks);
    inode.lock_clock.acquire();
  }
  if (has_released) {
    inode.lock_clock.release();
    wake_threads(inode.lock_waiters);
  }
}

// Whether `owner` waits, directly or through others, for a record lock of the current process. Like
// Linux, this follows one waiting thread of each process, and at most 10 processes.
bool is_lock_cycle(ProcessId owner) {
  constexpr int kMaxChainLength = 10;
  for (int length = 0; length <= kMaxChainLength; ++length) {
    ThreadId thread = find_process_thread(owner);
    while (thread != ThreadSet::kEnd &&
           !(get_kernel_thread(thread).is_waiting && get_kernel_thread(thread).awaited_lock_owner))
      thread = find_process_thread(owner, thread + 1);
    if (thread == ThreadSet::kEnd) return false;
    owner = get_kernel_thread(thread).awaited_lock_owner.value_or(0);
    if (owner == get_current_process()) return true;
  }
  return false;
}

int set_lock(int descriptor, OpenFile& file, const FileLock& request, bool may_block) {
  const FileReference reference(file);
  while (const FileLock* conflict =
             request.type != F_UNLCK ? find_conflict(*file.inode, request) : nullptr) {
    if (!may_block) return -EAGAIN;
    if (request.owner.file == nullptr && conflict->owner.file == nullptr) {
      if (is_lock_cycle(conflict->owner.process)) return -EDEADLK;
      get_kernel_thread().awaited_lock_owner = conflict->owner.process;
    }
    begin_wait_description();
    describe_descriptor(descriptor, file);
    const int error = wait_in_queue(file.inode->lock_waiters);
    get_kernel_thread().awaited_lock_owner.reset();
    if (error != 0) return error == -EINTR ? -kRestartError : error;
  }
  apply_request(*file.inode, request);
  return 0;
}

int compute_lock_range(const OpenFile& file, const struct flock& lock, AddressRange& range) {
  if (lock.l_whence < SEEK_SET || lock.l_whence > SEEK_END) return -EINVAL;
  __int128 begin = lock.l_start;
  if (lock.l_whence == SEEK_CUR) begin += file.offset;
  if (lock.l_whence == SEEK_END) begin += file.inode->content.get_size();
  __int128 end = lock.l_len == 0 ? kEndOffset : begin + lock.l_len;
  if (begin >= kEndOffset || end > kEndOffset) return -EOVERFLOW;
  if (end < begin) std::swap(begin, end);
  range = {static_cast<uint64_t>(begin), static_cast<uint64_t>(end)};
  return begin < 0 ? -EINVAL : 0;
}

}  // namespace

int lock_whole_file(int descriptor, int operation) {
  const int kind = operation & ~LOCK_NB;
  if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) return -EINVAL;
  OpenFile* file = find_file(descriptor);
  if (file == nullptr) return -EBADF;
  // A conversion is not atomic: the old lock is lost even if the new one is unavailable.
  apply_request(*file->inode, {{file}, kWholeFileRange, F_UNLCK});
  if (kind == LOCK_UN) return 0;
  return set_lock(descriptor, *file, {{file}, kWholeFileRange, kind == LOCK_EX ? F_WRLCK : F_RDLCK},
                  kind == operation);
}

int control_record_lock(int descriptor, OpenFile& file, int command, struct flock* pointer) {
  struct flock lock {};
  if (const int error = load_from_user(lock, pointer)) return error;
  const bool is_query = command == F_GETLK || command == F_OFD_GETLK;
  FileLock request{
      command >= F_OFD_GETLK ? LockOwner{&file} : LockOwner{.process = get_current_process()},
      {},
      lock.l_type};
  if (const int error = compute_lock_range(file, lock, request.range)) return error;
  if (lock.l_type != F_RDLCK && lock.l_type != F_WRLCK && (is_query || lock.l_type != F_UNLCK))
    return -EINVAL;
  if (!is_query && ((lock.l_type == F_RDLCK && !file.is_readable()) ||
                    (lock.l_type == F_WRLCK && !file.is_writable())))
    return -EBADF;
  if (request.owner.file != nullptr && lock.l_pid != 0) return -EINVAL;
  if (!is_query)
    return set_lock(descriptor, file, request, command == F_SETLKW || command == F_OFD_SETLKW);

  lock.l_type = F_UNLCK;
  if (const FileLock* conflict = find_conflict(*file.inode, request)) {
    lock.l_type = conflict->type;
    lock.l_whence = SEEK_SET;
    lock.l_start = conflict->range.begin;
    lock.l_len = conflict->range.end == kEndOffset ? 0 : conflict->range.size();
    lock.l_pid = conflict->owner.file == nullptr ? to_kernel_id(conflict->owner.process) : -1;
  }
  return store_to_user(pointer, lock);
}

void remove_locks(Inode& inode, LockOwner owner) {
  if (inode.locks != nullptr) apply_request(inode, {owner, {0, UINT64_MAX}, F_UNLCK});
}

}  // namespace heddle::runtime
